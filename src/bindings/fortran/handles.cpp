#include "bindings/fortran/handles.h"

#include "bindings/entry_point.h"
#include "bindings/fortran/special_arguments.h"

namespace libra::bindings::fortran {

int count_blocks(int (*count_neighbours)(const Communicator&), int communicator, void* buffer) {
  const CallGuard call_guard;
  if (!is_library_running() || to_buffer(buffer) == MPI_IN_PLACE) return 0;
  try {
    return count_neighbours(read_communicator(to_handle<MPI_Comm>(communicator), "comm"));
  } catch (const Error&) {
    return 0;
  }
}

}  // namespace libra::bindings::fortran
