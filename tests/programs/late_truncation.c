/* Usage: late_truncation mpi|posix, on two ranks. Both have the file "data" open. Rank 0 delays its next freeze until
 * rank 1 is frozen, and truncates the file in between. The program then waits for the file "finish". */
#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier) */
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kOldSize = 8192, kNewSize = 100, kPollIntervalUs = 1000, kFreezeDelayUs = 500000 };

static int delays_freeze = 0;

/* It uses raw system calls, since glibc's wrappers ignore the signal of the freeze. */
__attribute__((visibility("default"))) int ftruncate(int descriptor, off_t size) {
  int (*next_function)(int, off_t) = NULL;
  *(void**)&next_function = dlsym(RTLD_NEXT, "ftruncate");
  if (!delays_freeze || size != kNewSize) return next_function(descriptor, size);
  const uint64_t mask = UINT64_C(1) << (__SIGRTMIN - 1);
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &mask, NULL, sizeof mask);
  puts("waiting for a freeze");
  fflush(stdout);
  for (uint64_t pending = 0; (pending & mask) == 0; usleep(kPollIntervalUs)) {
    syscall(SYS_rt_sigpending, &pending, sizeof pending);
  }
  usleep(kFreezeDelayUs);
  const int result = next_function(descriptor, size);
  syscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, NULL, sizeof mask);
  return result;
}

int main(int argument_count, char** arguments) {
  int rank = 0;
  MPI_File file;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, kOldSize);
  delays_freeze = 1;
  if (strcmp(arguments[1], "mpi") == 0) {
    MPI_File_set_size(file, kNewSize);
  } else {
    MPI_File_close(&file);
    const int descriptor = open("data", O_RDWR);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && ftruncate(descriptor, kNewSize) != 0) return 1;
  }
  while (access("finish", F_OK) != 0) usleep(kPollIntervalUs);
  if (file != MPI_FILE_NULL) MPI_File_close(&file);
  MPI_Finalize();
  return 0;
}
