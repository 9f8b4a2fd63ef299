// The file of --report-json. The launcher writes it, so its path belongs to the launcher's host. Once that is lost,
// each relay writes it on its own host.
#pragma once

#include <functional>

#include "agent/job_description.h"
#include "membership/job.h"

namespace libra {

// Throws Error unless the file can be written, so that a wrong path shows before a long run.
void check_report_path(const std::string& path);

// Does nothing without --report-json. Throws Error if there is no profile or the file cannot be written.
// If the file is this process's stdout or stderr, the report goes to `print_line`, to follow the job's output.
void write_report_file(const JobDescription& job, const JobOutcome& outcome,
                       const std::function<void(int descriptor, const std::string& line)>& print_line);

}  // namespace libra
