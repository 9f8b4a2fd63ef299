// Starts child processes while messages of several sizes are in flight, and checks the children and the messages.
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kCount = 1 << 20, kChildStatus = 3 };

static int input[kCount];
static int output[kCount];

static void require(bool condition, const char* description) {
  if (condition) return;
  fprintf(stderr, "check failed: %s\n", description);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static bool has_child_status(int status) { return WIFEXITED(status) && WEXITSTATUS(status) == kChildStatus; }

// The child reads and overwrites its copies of the message buffers, and runs the exit handlers.
static void run_forked_child(int rank) {
  const pid_t child = fork();
  if (child == 0) {
    const bool has_input = input[kCount - 1] == rank + kCount - 1;
    memset(input, 0, sizeof input);
    memset(output, 0, sizeof output);
    exit(has_input ? kChildStatus : 0);
  }
  int status = 0;
  require(waitpid(child, &status, 0) == child && has_child_status(status), "status of the forked child");
}

// Usage: child_processes SHELL_COMMAND. The command must exit with kChildStatus.
int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  int rank = 0;
  int rank_count = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const int source = (rank + rank_count - 1) % rank_count;
  for (int index = 0; index < kCount; ++index) input[index] = rank + index;
  for (int count = 1; count <= kCount; count *= 1024) {
    MPI_Request request;
    MPI_Isendrecv(input, count, MPI_INT, (rank + 1) % rank_count, 0, output, count, MPI_INT, source, 0, MPI_COMM_WORLD,
                  &request);
    run_forked_child(rank);
    require(has_child_status(system(arguments[1])), "status of the shell command");
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int index = 0; index < count; ++index) require(output[index] == source + index, "payload");
  }
  printf("done %d\n", rank);
  return MPI_Finalize();
}
