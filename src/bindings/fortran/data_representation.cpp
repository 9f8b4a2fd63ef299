#include "bindings/fortran/data_representation.h"

#include <dlfcn.h>

#include "bindings/fortran/handles.h"
#include "bindings/fortran/strings.h"
#include "bindings/glue/data_representation.h"

extern "C" [[gnu::visibility("default")]] void mpi_conversion_fn_null_();

namespace libra::bindings::fortran {
namespace {

using ConversionProcedure = void(void*, MPI_Datatype*, MPI_Count*, void*, MPI_Offset*, MPI_Aint*, int*);

// The program's address of MPI_CONVERSION_FN_NULL may be one in its own linkage table, which the loader then reports.
bool is_null_conversion(void* procedure) {
  return procedure == reinterpret_cast<void*>(mpi_conversion_fn_null_) ||
         procedure == ::dlsym(RTLD_DEFAULT, "mpi_conversion_fn_null_") ||
         procedure == ::dlsym(RTLD_DEFAULT, "mpi_conversion_fn_null_c_");
}

RepresentationCallbacks::Conversion bind_conversion(void* procedure, MPI_Aint extra_state) {
  if (is_null_conversion(procedure)) return {};
  return [=](void* user_buffer, MPI_Datatype type, MPI_Count count, void* file_buffer, MPI_Offset index) mutable {
    int code = MPI_SUCCESS;
    to_callback<ConversionProcedure>(procedure)(user_buffer, &type, &count, file_buffer, &index, &extra_state, &code);
    return code;
  };
}

}  // namespace

int register_representation(const char* name, void* read_procedure, void* write_procedure, void* extent_procedure,
                            const MPI_Aint* extra_state, std::size_t name_length) {
  const auto get_extent = [extent_procedure, state = *extra_state](MPI_Datatype type, MPI_Aint* extent) mutable {
    int code = MPI_SUCCESS;
    to_callback<void(MPI_Datatype*, MPI_Aint*, MPI_Aint*, int*)>(extent_procedure)(&type, extent, &state, &code);
    return code;
  };
  register_representation_callbacks(
      trim_string(name, name_length),
      {bind_conversion(read_procedure, *extra_state), bind_conversion(write_procedure, *extra_state), get_extent});
  return MPI_SUCCESS;
}

}  // namespace libra::bindings::fortran
