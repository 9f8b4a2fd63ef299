// Usage: main_thread_exit finalized|unfinalized
// The main thread ends with pthread_exit while a second thread still has work. With "unfinalized" only rank 1 does so,
// and before MPI_Finalize.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kWorkTimeUs = 500000 };

static void* run_worker(void* argument) {
  usleep(kWorkTimeUs);
  printf("worker done\n");
  return argument;
}

static void exit_main_thread(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, run_worker, NULL);
  pthread_detach(worker);
  pthread_exit(NULL);
}

int main(int argument_count, char** arguments) {
  int thread_level = 0;
  int rank = 0;
  MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1 && strcmp(arguments[1], "unfinalized") == 0) exit_main_thread();
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  exit_main_thread();
}
