#include "bindings/fortran/array_arguments.h"

#include "bindings/glue/type_query.h"

namespace libra::bindings::fortran {

void check_polymorphic_array(const NativeDescriptor& array, const char* parameter, const int* datatype) {
  const CallGuard call_guard;
  if (datatype != nullptr &&
      has_dense_layout(array, read_datatype(to_handle<MPI_Datatype>(*datatype), "datatype").get_extent())) {
    return;
  }
  throw_error(ErrorClass::kBuffer,
              "{} is polymorphic, and gfortran does not pass its layout; make the call inside SELECT TYPE", parameter);
}

void throw_temporary_buffer(const char* parameter) {
  throw_error(ErrorClass::kBuffer,
              "{} is a temporary copy that gfortran frees when the call returns, as it is for an expression or a "
              "component section such as cells%depth; pass an array of its own, or the first element, such as "
              "cells(1)%depth, with a derived datatype. gfortran also copies a contiguous array if the procedure "
              "associates any pointer of the same variable with components; pass its first element, such as "
              "model%halo(1)",
              parameter);
}

void throw_real_size_mismatch(const char* parameter, std::size_t real_size, int datatype) {
  const CallGuard call_guard;
  throw_error(
      ErrorClass::kType,
      "{} has real numbers of {} bytes, but those of {} have {} under every compiler option; pass a datatype of "
      "the actual size, such as MPI_REAL8 or MPI_COMPLEX16 (MPI_ERR_TYPE)",
      parameter, real_size, get_type_name(to_handle<MPI_Datatype>(datatype)), get_default_real_size(datatype));
}

}  // namespace libra::bindings::fortran
