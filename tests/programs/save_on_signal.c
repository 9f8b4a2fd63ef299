// Steps until a rank has handled SIGTERM, SIGINT or SIGUSR1, then saves and ends. After a restore it only checks its
// state. Rank 0 prints "ready", "saved STEP" and "restored STEP". The save takes longer than the agent's decision on a
// signal if the argument is "slow".
#include <mpix.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kStepDelayUs = 5000, kSaveDelaySteps = 40, kSlowSaveDelaySteps = 800 };

static volatile sig_atomic_t has_signal;

static void handle_signal(int signal_number) { has_signal = signal_number; }

static void print_event(const char* format, int64_t step) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) printf(format, (int)step);
  fflush(stdout);
}

int main(int argument_count, char** arguments) {
  const struct sigaction action = {.sa_handler = handle_signal};
  sigaction(SIGTERM, &action, NULL);
  sigaction(SIGINT, &action, NULL);
  sigaction(SIGUSR1, &action, NULL);
  MPI_Init(NULL, NULL);
  int64_t state = 0;
  int64_t step = 0;
  int is_found = 0;
  MPIX_Checkpoint_register("state", &state, sizeof state);
  MPIX_Checkpoint_restore(&step, &is_found);
  if (is_found) {
    print_event("restored %d\n", state == step ? step : -1);
    return MPI_Finalize();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  print_event("ready\n", 0);
  int remaining_count = argument_count > 1 && strcmp(arguments[1], "slow") == 0 ? kSlowSaveDelaySteps : kSaveDelaySteps;
  while (remaining_count > 0) {
    usleep(kStepDelayUs);
    state = ++step;
    int should_stop = has_signal != 0;  // MPI_LOR leaves the value of a single rank unchanged.
    MPI_Allreduce(MPI_IN_PLACE, &should_stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    remaining_count -= should_stop;
  }
  MPIX_Checkpoint_save(step);
  print_event("saved %d\n", step);
  return MPI_Finalize();
}
