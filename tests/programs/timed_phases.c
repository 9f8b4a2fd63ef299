// Usage: timed_phases SCENARIO SLOW_RANK
// SLOW_RANK sleeps for kDelayUs while the others wait for it in the kind of call that SCENARIO names.
#include <mpix.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kDelayUs = 500000, kMessageCount = 10, kMessageSize = 1000 };

static int rank;
static int size;
static int slow_rank;

static void delay_slow_rank(void) {
  if (rank == slow_rank) usleep(kDelayUs);
}

static void exchange_messages(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank != slow_rank) MPI_Irecv(NULL, 0, MPI_INT, slow_rank, 0, MPI_COMM_WORLD, &request);
  for (int peer = 0; rank == slow_rank && peer < size; ++peer) {
    if (peer != rank) MPI_Send(NULL, 0, MPI_INT, peer, 0, MPI_COMM_WORLD);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// Twice, rank 0 sends a burst of messages that the slow rank receives only after the last one.
static void accumulate_unexpected_messages(void) {
  static char buffer[kMessageSize];
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < kMessageCount; ++index) {
      if (rank == 0) MPI_Send(buffer, kMessageSize, MPI_CHAR, slow_rank, index, MPI_COMM_WORLD);
      if (rank != slow_rank) continue;
      MPI_Recv(buffer, kMessageSize, MPI_CHAR, 0, kMessageCount - 1 - index, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

// The first attempt loses the delay that follows its checkpoint.
static void crash_after_checkpoint(void) {
  int64_t step = 0;
  int is_restored = 0;
  MPIX_Checkpoint_restore(&step, &is_restored);
  if (is_restored) return;
  MPIX_Checkpoint_save(1);
  delay_slow_rank();
  if (rank == slow_rank) raise(SIGKILL);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void run_scenario(const char* scenario) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (strcmp(scenario, "messages") == 0) exchange_messages();
  if (strcmp(scenario, "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(scenario, "ibarrier") == 0) MPI_Ibarrier(MPI_COMM_WORLD, &request);
  MPIX_Checkpoint_register("rank", &rank, sizeof rank);
  if (strcmp(scenario, "save") == 0) MPIX_Checkpoint_save(1);
  if (strcmp(scenario, "isave") == 0) MPIX_Checkpoint_isave(1, &request);
  if (strcmp(scenario, "unexpected") == 0) accumulate_unexpected_messages();
  if (strcmp(scenario, "crash") == 0) crash_after_checkpoint();
  if (strcmp(scenario, "abort") == 0 && rank == slow_rank) MPI_Abort(MPI_COMM_WORLD, 7);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  slow_rank = atoi(arguments[2]);
  MPI_Barrier(MPI_COMM_WORLD);
  delay_slow_rank();
  run_scenario(arguments[1]);
  return MPI_Finalize();
}
