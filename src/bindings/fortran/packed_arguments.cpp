#include "bindings/fortran/packed_arguments.h"

#include <cstring>
#include <utility>

#include "bindings/entry_point.h"

namespace libra::bindings::fortran {
namespace {

constexpr const char* kFreedCopyText =
    "the buffer is a copy of a noncontiguous array section, which gfortran frees before the request completes; pass a "
    "contiguous array, or use the module mpi and assumed-shape dummy arguments";

// Returns the address after the elements of `copy` that fill the first `rank` dimensions at `base`.
const std::byte* unpack_dimensions(const NativeDescriptor& array, int rank, std::byte* base, const std::byte* copy) {
  if (rank == 0) {
    std::memcpy(base, copy, array.element_size);
    return copy + array.element_size;
  }
  const auto& [stride, lower_bound, upper_bound] = array.dimensions[rank - 1];
  const std::ptrdiff_t byte_stride = stride * static_cast<std::ptrdiff_t>(array.element_size);
  for (std::ptrdiff_t index = 0; index <= upper_bound - lower_bound; ++index) {
    copy = unpack_dimensions(array, rank - 1, base + index * byte_stride, copy);
  }
  return copy;
}

}  // namespace

void unpack_elements(const NativeDescriptor& array, const std::byte* copy) {
  if (copy != nullptr && copy != array.base)
    unpack_dimensions(array, array.rank, static_cast<std::byte*>(array.base), copy);
}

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
