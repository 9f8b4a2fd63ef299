// The benchmarks of the C interface. They use standard MPI only.
#include "cases.h"
#include "interference.h"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace benchmarks;
  CaseTable cases;
  for (const auto get_cases : {get_burst_cases, get_checkpoint_cases, get_collective_cases, get_communicator_cases,
                               get_completion_cases, get_datatype_cases, get_file_cases, get_halo_cases,
                               get_interference_cases, get_local_call_cases, get_point_to_point_cases, get_queue_cases,
                               get_thread_cases, get_type_constructor_cases, get_window_cases, get_workload_cases}) {
    cases.merge(get_cases());
  }
  if (has_case(kInterferenceCaseName, argument_count, arguments)) measure_interference_reference();
  return run_program(cases, argument_count, arguments);
}
