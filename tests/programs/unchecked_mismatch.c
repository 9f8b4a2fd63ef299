/* Each rank names itself as the root of a broadcast. A rank whose call succeeds prints its result. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  int value = 10 + rank;
  const int code = MPI_Bcast(&value, 1, MPI_INT, rank, MPI_COMM_WORLD);
  if (code == MPI_SUCCESS) printf("%d\n", value);
  fflush(stdout);
  MPI_Finalize();
  return 0;
}
