// Broadcasts one integer from every rank in turn, which links rank 0 to all others.
#include <mpi.h>

int main(int argc, char** argv) {
  int rank_count = 0;
  int value = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (int root = 0; root < rank_count; ++root) MPI_Bcast(&value, 1, MPI_INT, root, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
