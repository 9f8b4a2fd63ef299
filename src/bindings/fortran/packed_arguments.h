// Without an interface, as with the plain mpif.h, gfortran passes a copy of a noncontiguous section, and unpacks and
// frees it when the call returns. An entry point cannot see that, so the unpacking checks for a request on the copy.
#pragma once

#include <array>

#include "bindings/fortran/descriptors.h"
#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {

using BufferAddresses = std::array<const void*, 2>;

struct StartedCall {
  const char* name;
  MPI_Request request;
  BufferAddresses buffers;
};

inline thread_local constinit StartedCall last_started_call{};

// Takes and returns the error code of a call that creates `request`. `list_buffers` returns those that it accesses.
template <typename Function>
[[gnu::always_inline]] inline int record_started_call(int code, const char* name, const int* request,
                                                      const Function& list_buffers) {
  if (code == MPI_SUCCESS) last_started_call = {name, to_handle<MPI_Request>(*request), list_buffers()};
  return code;
}

// If `copy` is a buffer of the thread's last request, ends the job if that request is incomplete, and otherwise makes
// its next MPI_Start fail.
void check_packed_argument(const void* copy);

// Replaces _gfortran_internal_unpack in a program that lacks it. Like that function, it ignores the span.
void unpack_elements(const NativeDescriptor& array, const std::byte* copy);

}  // namespace libra::bindings::fortran
