// Usage: late_traffic START_FILE SECONDS [deadlock|exchange]
// Sends too few messages for a direct link until START_FILE exists, and then communicates for SECONDS.
// With `deadlock`, ranks 0 and 1 first receive from each other. With `exchange`, they first send beyond their credit.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void exchange_messages(int peer) {
  enum { kMessageCount = 30000 };
  for (int index = 0; index < kMessageCount; ++index) MPI_Send(NULL, 0, MPI_INT, peer, 0, MPI_COMM_WORLD);
  for (int index = 0; index < kMessageCount; ++index)
    MPI_Recv(NULL, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(10000);
  const char* mode = argc > 3 ? argv[3] : "";
  if (strcmp(mode, "exchange") == 0) exchange_messages(1 - rank);
  if (strcmp(mode, "deadlock") == 0) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const double end_time = MPI_Wtime() + strtod(argv[2], NULL);
  if (rank == 0) sleep(3);  // The wait of the other ranks starts the deadlock detector.
  for (int is_done = 0; !is_done; usleep(10000)) {
    is_done = MPI_Wtime() > end_time;
    MPI_Allreduce(MPI_IN_PLACE, &is_done, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  return 0;
}
