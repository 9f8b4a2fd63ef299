// Usage: failing_flush crash|abort|exit|kill|hang|slow|broken_pipe|locked_stdout. Calls MPI_Abort with a stream whose
// flush fails.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static ssize_t write_with_fault(void* fault, const char* bytes, size_t byte_count) {
  int descriptors[2];
  if (strcmp(fault, "crash") == 0) raise(SIGSEGV);
  if (strcmp(fault, "abort") == 0) abort();
  if (strcmp(fault, "exit") == 0) exit(0);
  if (strcmp(fault, "kill") == 0) raise(SIGKILL);
  while (strcmp(fault, "hang") == 0) pause();
  for (int count = 0; strcmp(fault, "slow") == 0 && count < 30; ++count) {
    usleep(100000);
    if (write(STDOUT_FILENO, ".", 1) != 1) return -1;
  }
  if (strcmp(fault, "broken_pipe") != 0 || pipe(descriptors) != 0) return (ssize_t)byte_count;
  close(descriptors[0]);
  return write(descriptors[1], bytes, byte_count);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOFBF, BUFSIZ);
  puts("the reason for the abort");
  fputs("text", fopencookie(argv[1], "w", (cookie_io_functions_t){.write = write_with_fault}));
  if (strcmp(argv[1], "locked_stdout") == 0) flockfile(stdout);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
