// Conversions between INTEGER handles and C handles. A handle of mpi_f08 has the layout of one INTEGER.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <span>
#include <type_traits>

#include "bindings/fortran/special_arguments.h"
#include "bindings/glue/abi.h"
#include "communicator/communicator.h"

namespace libra::bindings::fortran {

template <typename Handle>
[[gnu::always_inline]] inline Handle to_handle(int value) {
  constexpr unsigned kPredefinedHandleEnd = 4096;
  const auto bits = static_cast<unsigned>(value);
  if (bits < kPredefinedHandleEnd) return reinterpret_cast<Handle>(std::uintptr_t{bits});
  if (is_lock_enabled()) [[unlikely]] {
    return convert_from_int<Handle>(value);
  }
  return look_up_handle<Handle>(value);
}

// A reduction or an error handler gets its arguments by address in both languages, and the first four bytes of a C
// handle are its integer form. The library can therefore call the Fortran procedure directly.
template <typename Function>
Function* to_callback(void* procedure) {
  static_assert(std::endian::native == std::endian::little);
  return reinterpret_cast<Function*>(procedure);
}

// Stands for a handle that C takes by address, and writes it back on destruction.
template <typename Handle>
class HandleReference {
 public:
  HandleReference(int* value, Handle handle) : value_(value), handle_(handle) {}
  explicit HandleReference(int* value) : HandleReference(value, to_handle<Handle>(*value)) {}
  HandleReference(const HandleReference&) = delete;
  HandleReference& operator=(const HandleReference&) = delete;
  ~HandleReference() { *value_ = convert_to_int(handle_); }

  operator Handle*() { return &handle_; }

 private:
  int* value_;
  Handle handle_;
};

// Skips the lookup of the old value. That value stays if the call does not write the handle.
template <typename Handle>
HandleReference<Handle> to_handle_output(int* value) {
  return {value, reinterpret_cast<Handle>(std::uintptr_t{static_cast<unsigned>(*value)})};
}

// Stands for an array of handles, and writes it back on destruction unless Integer is const.
template <typename Handle, typename Integer>
class HandleArray {
 public:
  HandleArray(Integer* values, std::int64_t length) : values_(values, std::max<std::int64_t>(length, 0)) {
    if (values_.size() > inline_handles_.size()) {
      heap_handles_ = std::make_unique_for_overwrite<Handle[]>(values_.size());
      handles_ = heap_handles_.get();
    }
    for (std::size_t index = 0; index < values_.size(); ++index) handles_[index] = to_handle<Handle>(values_[index]);
  }
  HandleArray(const HandleArray&) = delete;
  HandleArray& operator=(const HandleArray&) = delete;
  ~HandleArray() {
    if constexpr (!std::is_const_v<Integer>) {
      for (std::size_t index = 0; index < values_.size(); ++index) values_[index] = convert_to_int(handles_[index]);
    }
  }

  operator Handle*() { return handles_; }

 private:
  std::span<Integer> values_;
  std::array<Handle, 128> inline_handles_;
  std::unique_ptr<Handle[]> heap_handles_;
  Handle* handles_ = inline_handles_.data();
};

// Returns `query(communicator)`, or 0 if the C call is going to reject the communicator.
template <typename Query>
auto query_communicator(int communicator, const Query& query) -> std::invoke_result_t<Query, const Communicator&> {
  const CallGuard call_guard;
  if (!is_library_running()) return {};
  try {
    return query(read_communicator(to_handle<MPI_Comm>(communicator), "comm"));
  } catch (const Error&) {
    return {};
  }
}

// Returns the length of the datatype array that belongs to `buffer`: 0 for MPI_IN_PLACE.
inline int count_blocks(int (*count_neighbours)(const Communicator&), int communicator, void* buffer) {
  return is_in_place_argument(buffer) ? 0 : query_communicator(communicator, count_neighbours);
}

}  // namespace libra::bindings::fortran
