#pragma once

#include <string>

#include "base/placement.h"
#include "deadlock/wait_report.h"

namespace libra {

// Returns the output of `libra status` for one job: whom the job waits for, then one line for each rank.
// `node_numbers` has the number that users know for each node index.
std::string format_job_status(std::vector<WaitReport> reports, const Placement& placement,
                              const std::vector<int>& node_numbers);

}  // namespace libra
