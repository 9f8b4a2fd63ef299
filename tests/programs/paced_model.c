// A model that mostly sleeps. Usage: paced_model STEP_COUNT [save]. Only with "save" does it make checkpoint calls.
// Each step takes 50 ms until the file "no-delay" exists. Each rank appends its value to history-R.txt in each step.
// Rank 0 prints "step N" after each step, also to steps.log, and "checksum HEX" at the end.
#include <inttypes.h>
#include <mpix.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kStepDelayUs = 50000, kSaveInterval = 10 };

static void print_step(int step) {
  printf("step %d\n", step);
  FILE* log = fopen("steps.log", "a");
  fprintf(log, "step %d\n", step);
  fclose(log);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  char path[32];
  snprintf(path, sizeof path, "history-%d.txt", rank);
  FILE* history = fopen(path, "w");
  uint64_t value = rank;
  uint64_t checksum = 0;
  if (argument_count > 2) MPIX_Checkpoint_register("value", &value, sizeof value);
  for (int step = 0; step < atoi(arguments[1]); ++step) {
    if (access("no-delay", F_OK) != 0) usleep(kStepDelayUs);
    uint64_t halo = 0;
    MPI_Sendrecv(&value, 1, MPI_UINT64_T, (rank + 1) % rank_count, 0, &halo, 1, MPI_UINT64_T,
                 (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    value = value * 1000003 + halo + (checksum >> 7) + step;
    MPI_Allreduce(&value, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    fprintf(history, "%d %" PRIx64 "\n", step, value);
    fflush(history);
    if (argument_count > 2 && step % kSaveInterval == 0) MPIX_Checkpoint_save(step);
    if (rank == 0) print_step(step);
  }
  if (rank == 0) printf("checksum %" PRIx64 "\n", checksum);
  fclose(history);
  return MPI_Finalize();
}
