// In the first attempt rank 1 ends with a large memory, and at the lowest priority on CPU, so that a busy process there
// delays its core dump or exit. Usage: slow_exit abort|abort_before_init|exit|exec CPU
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kByteCount = 512 << 20, kHighestDescriptor = 1000, kExitStatus = 3, kErrorStatus = 5 };

static int read_variable(const char* name) { return getenv(name) != NULL ? atoi(getenv(name)) : -1; }

// The other threads keep their priority and leave `cpu`, so the heartbeat continues until this thread begins its exit,
// and none of them preempts it then.
static void lower_priority(int cpu) {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  CPU_CLR(cpu, &cpus);
  DIR* threads = opendir("/proc/self/task");
  for (const struct dirent* entry = NULL; threads != NULL && (entry = readdir(threads)) != NULL;) {
    const pid_t thread_id = atoi(entry->d_name);
    if (thread_id != 0 && thread_id != getpid()) sched_setaffinity(thread_id, sizeof cpus, &cpus);
  }
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
  sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
}

// Mapped memory is released by whichever thread ends last, so the memory is a file that only this thread has open. The
// kernel releases the highest descriptor first, and thus closes the connection to the agent afterwards.
static void exit_slowly(int cpu) {
  if (unshare(CLONE_FILES) != 0) abort();
  const int descriptor = memfd_create("slow_exit", 0);
  if (fcntl(descriptor, F_DUPFD, kHighestDescriptor) < 0 || close(descriptor) != 0) abort();
  if (posix_fallocate(kHighestDescriptor, 0, kByteCount) != 0) abort();
  lower_priority(cpu);
  _exit(kExitStatus);
}

static void end_slowly(const char* scenario, int cpu) {
  printf("ending %d\n", getpid());
  if (strcmp(scenario, "exec") == 0) execlp("sleep", "sleep", "1000", NULL);
  if (strcmp(scenario, "exit") == 0) exit_slowly(cpu);
  char* memory = mmap(NULL, kByteCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(memory, kByteCount, MADV_NOHUGEPAGE);
  memset(memory, 1, kByteCount);

  struct rlimit core_limit;
  getrlimit(RLIMIT_CORE, &core_limit);
  core_limit.rlim_cur = core_limit.rlim_max;
  setrlimit(RLIMIT_CORE, &core_limit);

  lower_priority(cpu);
  abort();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 1;
  setvbuf(stdout, NULL, _IOLBF, 0);
  const int rank = read_variable("LIBRA_RANK");
  const int should_end = rank == 1 && read_variable("LIBRA_RESTART_COUNT") == 0;
  if (should_end && strcmp(arguments[1], "abort_before_init") == 0) end_slowly(arguments[1], atoi(arguments[2]));
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (should_end) end_slowly(arguments[1], atoi(arguments[2]));
  const int code = MPI_Barrier(MPI_COMM_WORLD);
  if (code != MPI_SUCCESS) {
    printf("error on %d: aborted: %s\n", rank, describe_error_code(code).text);
    return kErrorStatus;
  }
  MPI_Finalize();
  printf("done %d\n", rank);
  return 0;
}
