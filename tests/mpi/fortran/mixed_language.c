/* The C half of callback_test.f90. */
#include <mpi.h>

MPI_Aint read_attribute_in_c(MPI_Fint comm, int keyval) {
  MPI_Aint* value = 0;
  int is_set = 0;
  MPI_Comm_get_attr(MPI_Comm_f2c(comm), keyval, &value, &is_set);
  return is_set ? *value : 0;
}

MPI_Aint set_attribute_in_c(MPI_Fint comm, int keyval) {
  static int object;
  MPI_Comm_set_attr(MPI_Comm_f2c(comm), keyval, &object);
  return (MPI_Aint)&object;
}

int read_status_tag_in_c(MPI_F08_status* status) {
  if (status == MPI_F08_STATUS_IGNORE) return MPI_UNDEFINED;
  MPI_Status copy;
  MPI_Status_f082c(status, &copy);
  return copy.MPI_TAG;
}
