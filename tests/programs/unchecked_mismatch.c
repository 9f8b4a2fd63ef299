/* Two ranks reduce with different user-defined operations. A rank whose call succeeds prints its result. */
#include <mpi.h>
#include <stdio.h>

static int rank;

static void combine_values(void* input, void* inout, int* count, MPI_Datatype* type) {
  (void)count;
  (void)type;
  *(int*)inout = rank == 0 ? *(int*)inout + *(int*)input : *(int*)inout * *(int*)input;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(combine_values, 1, &operation);
  MPI_Barrier(MPI_COMM_WORLD);
  int value = 10 + rank;
  const int code = MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, operation, MPI_COMM_WORLD);
  if (code == MPI_SUCCESS) printf("%d\n", value);
  MPI_Op_free(&operation);
  MPI_Finalize();
  return 0;
}
