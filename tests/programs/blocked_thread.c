// Usage: blocked_thread WAKER RELEASE_PATH. Rank 0 receives a message that its second thread sends after a wait for a
// semaphore. WAKER ends that wait once RELEASE_PATH exists: signal_handler, child_process or user_operation. It can
// also be timeout, which takes an hour, or none.
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "support/sanitizer_handlers.h"

static const char* waker;
static const char* release_path;
static sem_t* semaphore;

static int is_waker(const char* name) { return strcmp(waker, name) == 0; }

static void wait_for_release(void) {
  while (access(release_path, F_OK) != 0) usleep(100000);
}

static void* send_after_wait(void* argument) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  const struct timespec deadline = {time(NULL) + 3600, 0};
  while ((is_waker("timeout") ? sem_timedwait(semaphore, &deadline) : sem_wait(semaphore)) != 0) continue;
  MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  return argument;
}

static void post_if_released(int signal_number) {
  (void)signal_number;
  if (access(release_path, F_OK) == 0) {
    sem_post(semaphore);
  } else {
    alarm(1);
  }
}

// NOLINTNEXTLINE(readability-non-const-parameter): MPI_User_function
static void post_in_reduction(void* input, void* inout, int* count, MPI_Datatype* type) {
  (void)input, (void)inout, (void)count, (void)type;
  sem_post(semaphore);
}

static void receive_from_thread(void) {
  if (is_waker("child_process") && fork() == 0) {
    wait_for_release();
    _exit(sem_post(semaphore));
  }
  if (is_waker("signal_handler")) {
    signal(SIGALRM, post_if_released);
    alarm(1);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, send_after_wait, NULL);
  MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  pthread_join(thread, NULL);
}

int main(int argc, char** argv) {
  waker = argv[1];
  release_path = argv[2];
  reset_sanitizer_handlers();
  semaphore = mmap(NULL, sizeof *semaphore, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  sem_init(semaphore, is_waker("child_process"), 0);
  int thread_level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &thread_level);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank > 0) wait_for_release();
  MPI_Request request = MPI_REQUEST_NULL;
  int result = 0;
  if (is_waker("user_operation")) {
    MPI_Op operation = MPI_OP_NULL;
    MPI_Op_create(post_in_reduction, 1, &operation);
    MPI_Ireduce(&rank, &result, 1, MPI_INT, operation, 0, MPI_COMM_WORLD, &request);
    MPI_Op_free(&operation);
  }
  if (rank == 0) receive_from_thread();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
