// The benchmark cases. docs/benchmarks.md lists their parameters.
#pragma once

#include "program.h"

namespace benchmarks {

CaseTable get_burst_cases();
CaseTable get_checkpoint_cases();
CaseTable get_collective_cases();
CaseTable get_communicator_cases();
CaseTable get_completion_cases();
CaseTable get_datatype_cases();
CaseTable get_file_cases();
CaseTable get_halo_cases();
CaseTable get_interference_cases();
CaseTable get_local_call_cases();
CaseTable get_point_to_point_cases();
CaseTable get_queue_cases();
CaseTable get_thread_cases();
CaseTable get_type_constructor_cases();
CaseTable get_window_cases();
CaseTable get_workload_cases();

}  // namespace benchmarks
