// The procedures that have no C function.
#include "bindings/fortran/entry_point.h"

namespace libra::bindings::fortran {
namespace {

// An expression such as 8 * size(buffer) overflows from 2 GiB, and the wrapped value would save a part of the buffer.
// `buffer_size` is negative for an assumed-size array.
MPI_Count widen_byte_count(int byte_count, std::int64_t buffer_size) {
  constexpr std::int64_t kModulus = std::int64_t{1} << 32;
  const std::int64_t omitted_size = buffer_size - byte_count;
  if (buffer_size <= 0 || omitted_size < kModulus) return byte_count;
  if (omitted_size % kModulus == 0) return buffer_size;
  throw_error(ErrorClass::kCount,
              "byte_count={} may have overflowed, since buffer has {} bytes; pass an integer(MPI_COUNT_KIND)",
              byte_count, buffer_size);
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void pmpix_checkpoint_register_f08ts_(char* name, const NativeDescriptor* buffer, MPI_Count* byte_count, int* ierror,
                                      std::size_t name_length);

// The form for a default integer `byte_count`.
void pmpix_checkpoint_register_int_f08ts_(char* name, const NativeDescriptor* buffer, const int* byte_count,
                                          int* ierror, std::size_t name_length) {
  try {
    NativeDescriptor storage;
    MPI_Count wide_byte_count = widen_byte_count(*byte_count, count_bytes(*read_descriptor(buffer, storage)));
    pmpix_checkpoint_register_f08ts_(name, buffer, &wide_byte_count, ierror, name_length);
  } catch (...) {
    store_error(ierror, raise_binding_exception("MPIX_Checkpoint_register", MPI_COMM_WORLD));
  }
}
[[gnu::weak, gnu::alias("pmpix_checkpoint_register_int_f08ts_")]] decltype(pmpix_checkpoint_register_int_f08ts_)
    mpix_checkpoint_register_int_f08ts_;
void mpix_checkpoint_register_int_f08ts_dense_(char* name, const NativeDescriptor* buffer, const int* byte_count,
                                               int* ierror, std::size_t name_length) {
  reset_span(buffer);
  mpix_checkpoint_register_int_f08ts_(name, buffer, byte_count, ierror, name_length);
}

// For src/fortran_modules/wrap_unpack.cpp.
void mpix_check_packed_argument_(const void* copy) { check_packed_argument(copy); }
void mpix_unpack_elements_(const NativeDescriptor* array, const std::byte* copy) { unpack_elements(*array, copy); }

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

// Only an argument of MPI_Register_datarep, which recognizes its address.
void mpi_conversion_fn_null_() {}
[[gnu::alias("mpi_conversion_fn_null_")]] decltype(mpi_conversion_fn_null_) mpi_conversion_fn_null_c_;

}  // extern "C"
#pragma GCC visibility pop

}  // namespace libra::bindings::fortran
