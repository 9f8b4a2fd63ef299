// The benchmark cases. docs/benchmarks.md lists their parameters.
#pragma once

#include "trial.h"

namespace benchmarks {

using CaseTable = std::map<std::string, std::function<void(Trial&)>>;

CaseTable get_checkpoint_cases();
CaseTable get_collective_cases();
CaseTable get_communicator_cases();
CaseTable get_datatype_cases();
CaseTable get_halo_cases();
CaseTable get_point_to_point_cases();
CaseTable get_queue_cases();
CaseTable get_workload_cases();

}  // namespace benchmarks
