// The command line of a benchmark program, which runs cases in turn and prints one line of JSON for each.
#pragma once

#include "trial.h"

namespace benchmarks {

using CaseTable = std::map<std::string, std::function<void(Trial&)>>;

// A job with a case whose name starts with this runs at MPI_THREAD_MULTIPLE.
inline constexpr std::string_view kThreadedCasePrefix = "threads";

bool has_case(std::string_view name_prefix, int argument_count, char** arguments);

// Initializes and finalizes MPI, and returns the exit status.
int run_program(const CaseTable& cases, int argument_count, char** arguments);

}  // namespace benchmarks
