// Forks while a thread of the library is inside malloc, which here has no fork handlers, like that of
// AddressSanitizer. The exit status is 1 if the child inherits an allocation in progress.
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPollIntervalUs = 1000, kAllocationTimeUs = 300000 };

static atomic_bool is_allocating;
static atomic_bool is_forking;

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* __libc_malloc(size_t size);  // NOLINT(bugprone-reserved-identifier)

void* malloc(size_t size) {
  if (gettid() != getpid() && !is_forking) {
    is_allocating = true;
    while (!is_forking) usleep(kPollIntervalUs);
    usleep(kAllocationTimeUs);
    is_allocating = false;
  }
  return __libc_malloc(size);
}
#endif

static void mark_fork(void) { is_forking = true; }

int main(void) {
  pthread_atfork(mark_fork, NULL, NULL);
  while (!is_allocating) usleep(kPollIntervalUs);
  const pid_t pid = fork();
  if (pid == 0) _exit(is_allocating);
  int status = -1;
  waitpid(pid, &status, 0);
  MPI_Init(NULL, NULL);
  MPI_Finalize();
  return status != 0;
}
