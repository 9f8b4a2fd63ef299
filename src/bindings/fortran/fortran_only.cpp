// The common block and the procedures that have no C function.
#include "bindings/fortran/entry_point.h"

// gfortran may align a common block for the widest vector, and the linker warns if the definition has less.
[[gnu::aligned(64)]] MPI_ABI_Special_arguments mpi_special_arguments_;

namespace libra::bindings::fortran {

#pragma GCC visibility push(default)
extern "C" {

void pmpi_sizeof_(const NativeDescriptor* array, int* size, int* ierror) {
  *size = static_cast<int>(array->element_size);
  store_error(ierror, MPI_SUCCESS);
}
[[gnu::weak, gnu::alias("pmpi_sizeof_")]] decltype(pmpi_sizeof_) mpi_sizeof_;

// The call itself is the effect: the compiler must assume that it reads and writes its argument.
void pmpi_f_sync_reg_(void* /*buffer*/) {}
[[gnu::weak, gnu::alias("pmpi_f_sync_reg_")]] decltype(pmpi_f_sync_reg_) mpi_f_sync_reg_;

void pmpi_status_f2f08_(const MPI_Status* input, MPI_Status* output, int* ierror) {
  *output = *input;
  store_error(ierror, MPI_SUCCESS);
}
[[gnu::weak, gnu::alias("pmpi_status_f2f08_")]] decltype(pmpi_status_f2f08_) mpi_status_f2f08_, mpi_status_f082f_;
[[gnu::alias("pmpi_status_f2f08_")]] decltype(pmpi_status_f2f08_) pmpi_status_f082f_;

// The predefined attribute callbacks. A program may also call them from its own.
void mpi_null_copy_fn_(int* /*object*/, int* /*key_id*/, void* /*extra_state*/, void* /*input*/, void* /*output*/,
                       int* flag, int* ierror) {
  *flag = 0;
  *ierror = MPI_SUCCESS;
}
[[gnu::alias("mpi_null_copy_fn_")]] decltype(mpi_null_copy_fn_) mpi_comm_null_copy_fn_, mpi_type_null_copy_fn_,
    mpi_win_null_copy_fn_;

void mpi_null_delete_fn_(int* /*object*/, int* /*key_id*/, void* /*value*/, void* /*extra_state*/, int* ierror) {
  *ierror = MPI_SUCCESS;
}
[[gnu::alias("mpi_null_delete_fn_")]] decltype(mpi_null_delete_fn_) mpi_comm_null_delete_fn_, mpi_type_null_delete_fn_,
    mpi_win_null_delete_fn_;

void mpi_dup_fn_(int* /*object*/, int* /*key_id*/, int* /*extra_state*/, const int* input, int* output, int* flag,
                 int* ierror) {
  *output = *input;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}

void mpi_comm_dup_fn_(int* /*object*/, int* /*key_id*/, MPI_Aint* /*extra_state*/, const MPI_Aint* input,
                      MPI_Aint* output, int* flag, int* ierror) {
  *output = *input;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}
[[gnu::alias("mpi_comm_dup_fn_")]] decltype(mpi_comm_dup_fn_) mpi_type_dup_fn_, mpi_win_dup_fn_;

// Only an argument of MPI_Register_datarep, which never calls it.
void mpi_conversion_fn_null_() {}
[[gnu::alias("mpi_conversion_fn_null_")]] decltype(mpi_conversion_fn_null_) mpi_conversion_fn_null_c_;

}  // extern "C"
#pragma GCC visibility pop

}  // namespace libra::bindings::fortran
