#include "bindings/fortran/packed_arguments.h"

#include <utility>

#include "bindings/entry_point.h"

namespace libra::bindings::fortran {
namespace {

constexpr const char* kFreedCopyText =
    "the buffer is a copy of a noncontiguous array section, which gfortran frees before the request completes; pass a "
    "contiguous array, or use the module mpi and assumed-shape dummy arguments";

}  // namespace

void check_packed_argument(const void* copy) {
  if (copy == nullptr || std::ranges::count(last_started_call.buffers, copy) == 0) return;
  const StartedCall call = std::exchange(last_started_call, {});
  const CallGuard call_guard;
  RequestEntry* entry = is_library_running() ? request_table.find(call.request) : nullptr;
  if (entry == nullptr) return;
  if (entry->request && !entry->request->is_complete()) {
    // The call has returned, so no error handler can make it fail.
    terminate_rank(
        {.error_class = ErrorClass::kBuffer, .text = format_text("{}: MPI_ERR_BUFFER: {}", call.name, kFreedCopyText)});
  }
  if (!entry->persistent_operation) return;
  // The old operation owns what the request's other calls use.
  entry->persistent_operation =
      create_persistent_operation([operation = entry->persistent_operation, name = call.name]() -> Ref<Request> {
        throw_error(ErrorClass::kBuffer, "request of {}: {}", name, kFreedCopyText);
      });
}

}  // namespace libra::bindings::fortran
