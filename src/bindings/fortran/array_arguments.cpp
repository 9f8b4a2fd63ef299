#include "bindings/fortran/array_arguments.h"

#include "bindings/glue/type_query.h"

namespace libra::bindings::fortran {

void throw_polymorphic_buffer(const char* parameter) {
  throw_error(ErrorClass::kBuffer,
              "{} is polymorphic, and gfortran does not pass its layout; make the call inside SELECT TYPE", parameter);
}

std::int64_t get_datatype_extent(int datatype) {
  const CallGuard call_guard;
  return read_datatype(to_handle<MPI_Datatype>(datatype), "datatype").get_extent();
}

void throw_real_size_mismatch(const char* parameter, std::size_t real_size, int datatype) {
  const CallGuard call_guard;
  throw_error(
      ErrorClass::kType,
      "{} has real numbers of {} bytes, but those of {} have {} under every compiler option; pass a datatype of "
      "the actual size, such as MPI_REAL8 or MPI_COMPLEX16",
      parameter, real_size, get_type_name(to_handle<MPI_Datatype>(datatype)), get_default_real_size(datatype));
}

}  // namespace libra::bindings::fortran
