// Usage: finished_node LINE_COUNT
// After MPI_Finalize, rank 1 prints LINE_COUNT lines of 32 bytes, and writes its own pid and that of its agent to the
// file "pids". Rank 0 creates the file "finalized" and waits for the file "release".
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Finalize();
  FILE* file = fopen(rank == 0 ? "finalized" : "pids", "w");
  if (file == NULL) return 1;
  if (rank == 0) {
    while (access("release", F_OK) != 0) usleep(10000);
  } else {
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, 1 << 20);
    for (long index = strtol(argv[1], NULL, 10); index > 0; --index) printf("result %024ld\n", index);
    fprintf(file, "%d %d\n", getpid(), getppid());
  }
  return fclose(file);
}
