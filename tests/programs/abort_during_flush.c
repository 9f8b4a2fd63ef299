// Rank 1 aborts once rank 0 has started the flush of its own abort. That flush blocks before it reaches stdout.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static const char kMarkerPath[] = "flush_started";

static ssize_t create_marker_and_block(void* cookie, const char* bytes, size_t byte_count) {
  (void)cookie;
  (void)bytes;
  close(creat(kMarkerPath, 0600));
  pause();
  return (ssize_t)byte_count;
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    setvbuf(stdout, NULL, _IOFBF, BUFSIZ);
    puts("the reason for the abort");
    fputs("text", fopencookie(NULL, "w", (cookie_io_functions_t){.write = create_marker_and_block}));
  } else {
    while (access(kMarkerPath, F_OK) != 0) usleep(1000);
  }
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
