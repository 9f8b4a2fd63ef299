/* Runs each argument as one step. It is "save", "isave", "wait", "barrier", "crash", "gate=PATH", which waits for that
   file, or "RANK:SHELL_COMMAND", where RANK may be *. The step number of a save is its position. "crash" kills rank 0
   in the job's first attempt, unless NO_CRASH is set. With NO_CHECKPOINTS the program makes no checkpoint call. */
#include <mpix.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void run_command(const char* argument, int rank) {
  const char* command = strchr(argument, ':') + 1;
  if ((argument[0] != '*' && atoi(argument) != rank) || system(command) == 0) return;
  fprintf(stderr, "command failed: %s\n", command);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int argc, char** argv) {
  int rank, found;
  int64_t step = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (getenv("NO_CHECKPOINTS") == NULL) {
    MPIX_Checkpoint_register("rank", &rank, sizeof rank);
    MPIX_Checkpoint_restore(&step, &found);
  }
  while (++step < argc) {
    const char* argument = argv[step];
    if (strcmp(argument, "save") == 0) {
      MPIX_Checkpoint_save(step);
    } else if (strcmp(argument, "isave") == 0) {
      MPIX_Checkpoint_isave(step, &request);
    } else if (strcmp(argument, "wait") == 0) {
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (strcmp(argument, "barrier") == 0) {
      MPI_Barrier(MPI_COMM_WORLD);
    } else if (strncmp(argument, "gate=", 5) == 0) {
      puts("waiting at the gate");
      fflush(stdout);
      while (access(argument + 5, F_OK) != 0) usleep(10000);
    } else if (strcmp(argument, "crash") == 0) {
      MPI_Barrier(MPI_COMM_WORLD);
      if (rank == 0 && atoi(getenv("LIBRA_RESTART_COUNT")) == 0 && getenv("NO_CRASH") == NULL) raise(SIGKILL);
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      run_command(argument, rank);
    }
  }
  return MPI_Finalize();
}
