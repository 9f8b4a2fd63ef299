// Computes in phases that end with a reduction, and reports how often it has changed its core, and its stack's offset.
//
// Usage: uneven_cores STEP_COUNT PHASE_MS [MODE]
// The length of a phase is processor time. MODE is "threads" (a second thread computes all the time) or "imbalance"
// (rank 0 has twice the work). It ends early once the working directory has a file named "finish".
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double read_thread_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

// Returns the number of changes of the core. A restore resets the thread's clock.
static int compute_phase(double phase_s) {
  int move_count = 0;
  int core = sched_getcpu();
  for (double time = read_thread_time(); phase_s > 0;) {
    const int previous_core = core;
    const double previous_time = time;
    core = sched_getcpu();
    time = read_thread_time();
    move_count += core != previous_core;
    phase_s -= time > previous_time ? time - previous_time : 0;
  }
  return move_count;
}

static void* compute_forever(void* argument) {
  compute_phase(1e6);
  return argument;
}

int main(int argc, char** argv) {
  int rank = 0;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* mode = argc > 3 ? argv[3] : "";
  const double phase_s = strtod(argv[2], NULL) / 1000 * (strcmp(mode, "imbalance") == 0 && rank == 0 ? 2 : 1);
  pthread_t thread;
  if (strcmp(mode, "threads") == 0) pthread_create(&thread, NULL, compute_forever, NULL);
  const double start_time = MPI_Wtime();
  int move_count = 0;
  int step = 0;
  for (int should_finish = 0; step < strtol(argv[1], NULL, 10) && !should_finish; ++step) {
    move_count += compute_phase(phase_s);
    should_finish = access("finish", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &should_finish, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) printf("rank 0 has moved %s times\n", move_count >= 20 ? "many" : "few"), fflush(stdout);
  }
  const double step_s = (MPI_Wtime() - start_time) / step;
  MPI_Finalize();
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  printf("rank=%d steps=%d moves=%d allowed_cores=%d step_s=%.3f\n", rank, step, move_count, CPU_COUNT(&cores), step_s);
  printf("stack_offset=%d\n", (int)((uintptr_t)__builtin_frame_address(0) % 4096));
  return 0;
}
