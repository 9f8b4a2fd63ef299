// What the generated Fortran entry points use.
#pragma once

#include "bindings/entry_point.h"
#include "bindings/fortran/array_arguments.h"
#include "bindings/fortran/attributes.h"
#include "bindings/fortran/data_representation.h"
#include "bindings/fortran/generalized_request.h"
#include "bindings/fortran/handles.h"
#include "bindings/fortran/packed_arguments.h"
#include "bindings/fortran/section_bounds.h"
#include "bindings/fortran/section_datatype.h"
#include "bindings/fortran/special_arguments.h"
#include "bindings/fortran/staged_fetch.h"
#include "bindings/fortran/strings.h"

namespace libra::bindings::fortran {

// `ierror` is null if the program omits it.
inline void store_error(int* ierror, int code) {
  if (ierror != nullptr) *ierror = code;
}

// Call this in a catch block, for an error outside the C call.
template <typename Handle>
[[gnu::cold]] int raise_binding_exception(const char* call_name, Handle handle) noexcept {
  const CallGuard call_guard;
  return raise_current_exception(call_name, handle);
}

// Returns the error code of a procedure of mpif.h, which a profiling library may have replaced. `call` takes `ierror`.
template <typename Call>
int call_integer_form(const Call& call) {
  int code = MPI_SUCCESS;
  call(&code);
  return code;
}

inline auto to_rank_range(int* ranges) { return reinterpret_cast<int(*)[3]>(ranges); }

// Stands for an index into an array of requests, which starts at 1 in Fortran.
class IndexOutput {
 public:
  explicit IndexOutput(int* output) : output_(output) {}
  IndexOutput(const IndexOutput&) = delete;
  IndexOutput& operator=(const IndexOutput&) = delete;
  ~IndexOutput() { *output_ = index_ == MPI_UNDEFINED ? index_ : index_ + 1; }

  operator int*() { return &index_; }

 private:
  int* output_;
  int index_ = MPI_UNDEFINED;
};

// Makes the indices that a call returned with `code` start at 1. Returns `code`.
inline int shift_indices(int code, int* indices, const int* count) {
  if (code != MPI_SUCCESS && code != MPI_ERR_IN_STATUS) return code;
  for (int& index : read_array(indices, "array_of_indices", *count)) ++index;
  return code;
}

// Stands for a pointer that C returns and that has no Fortran argument to go to.
class DiscardedPointer {
 public:
  operator void*() { return &pointer_; }

 private:
  void* pointer_ = nullptr;
};

}  // namespace libra::bindings::fortran
