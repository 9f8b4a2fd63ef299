// Counts the steps that ranks take after a later attempt has started. Usage: attempt_probe STATE_FILE [VARIANT]
//
// Each rank has three OpenMP threads that block all signals. One of them calls MPI; the others only compute. A rank
// that is cut off ignores its error. In the first attempt, VARIANT changes rank 2:
//
//   child        it forks a child that takes steps too
//   daemon       the same, in a session of its own
//   before_init  it takes steps without calling MPI_Init
//   fork         it forks, and the child calls MPI_Init
//
// If the state has a `new_thread_count`, rank 2 starts that many threads, and pauses itself at once.
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kVariantRank = 2, kThreadCount = 3, kStepDelayUs = 2000, kErrorStatus = 5 };

// The layout of STATE_FILE.
struct State {
  atomic_int newest_attempt;
  atomic_int stale_step_count;
  atomic_int interrupted_sleep_count;
  atomic_int should_stop;
  atomic_int new_thread_count;
};

static struct State* state;
static int attempt;
static int rank;
static atomic_bool is_done;

static int read_variable(const char* name) { return getenv(name) != NULL ? atoi(getenv(name)) : -1; }

static void take_step(void) {
  if (usleep(kStepDelayUs) != 0 && errno == EINTR) ++state->interrupted_sleep_count;
  if (state->newest_attempt > attempt) ++state->stale_step_count;
}

static void take_steps_until_done(void) {
  while (!is_done) take_step();
}

static void* poll_for_later_attempt(void* argument) {
  while (state->newest_attempt == attempt) continue;
  ++state->stale_step_count;
  return argument;
}

static void pause_with_new_threads(void) {
  for (; state->new_thread_count > 0; --state->new_thread_count) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, poll_for_later_attempt, NULL) != 0) abort();
  }
  raise(SIGSTOP);
}

static void handle_error(int code) {
  const struct ErrorDescription error = describe_error_code(code);
  printf("error on %d: %s\n", rank, error.text);
  if (strstr(error.text, "cut off") != NULL) take_steps_until_done();
  _exit(kErrorStatus);
}

static void communicate_until_stopped(void) {
  printf("ready %d\n", rank);
  for (int should_stop = 0; !should_stop; take_step()) {
    if (rank == kVariantRank && state->new_thread_count > 0) pause_with_new_threads();
    should_stop = state->should_stop;
    const int code = MPI_Allreduce(MPI_IN_PLACE, &should_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (code != MPI_SUCCESS) handle_error(code);
  }
  is_done = true;
}

static void start_variant(const char* variant) {
  if (strcmp(variant, "before_init") == 0) {
    printf("ready %d\n", rank);
    take_steps_until_done();
  }
  const pid_t pid = fork();
  if (strcmp(variant, "fork") == 0) {
    if (pid != 0) _exit(waitpid(pid, NULL, 0) < 0);
  } else if (pid == 0) {
    if (strcmp(variant, "daemon") == 0) setsid();
    take_steps_until_done();
  }
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  state = mmap(NULL, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  if (state == MAP_FAILED) return 1;
  attempt = read_variable("LIBRA_RESTART_COUNT");
  rank = read_variable("LIBRA_RANK");
  if (attempt > 0) state->newest_attempt = attempt;
  if (argument_count > 2 && rank == kVariantRank && attempt == 0) start_variant(arguments[2]);

  int thread_level = 0;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
#pragma omp parallel num_threads(kThreadCount)
  {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, NULL);
#pragma omp barrier
    // glibc applies it to all threads with the signal that the lease timers use.
#pragma omp single
    if (setuid(getuid()) != 0) abort();
#pragma omp master
    communicate_until_stopped();
    take_steps_until_done();
  }
  MPI_Finalize();
  printf("done %d\n", rank);
  return 0;
}
