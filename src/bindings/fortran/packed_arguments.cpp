#include "bindings/fortran/packed_arguments.h"

#include "bindings/entry_point.h"

namespace libra::bindings::fortran {

void check_packed_argument(const void* copy) {
  const StartedCall& call = last_started_call;
  if (copy == nullptr || std::ranges::count(call.buffers, copy) == 0) return;
  const CallGuard call_guard;
  const RequestEntry* entry = is_library_running() ? request_table.find(call.request) : nullptr;
  if (entry == nullptr || (!entry->persistent_operation && entry->request->is_complete())) return;
  // The call has returned, so no error handler can make it fail.
  terminate_rank(
      {.error_class = ErrorClass::kBuffer,
       .text = format_text("{}: MPI_ERR_BUFFER: the buffer is a copy of a noncontiguous array section, which "
                           "gfortran frees before the request completes; pass a contiguous array, or use "
                           "the module mpi and assumed-shape dummy arguments",
                           call.name)});
}

}  // namespace libra::bindings::fortran
