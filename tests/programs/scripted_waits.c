// Usage: scripted_waits SCRIPT..., with one script per rank. A script is a list of OPERATION:PEER:TAG words, where
// PEER -1 is MPI_ANY_SOURCE. A rank that gets an error prints the index of the word; MPI_Finalize follows the last one.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kMaxRequestCount = 64, kSleepSeconds = 3 };

static int values[kMaxRequestCount];
static MPI_Request requests[kMaxRequestCount];
static int request_count;

static int run_operation(const char* name, int peer, int tag) {
  const int source = peer < 0 ? MPI_ANY_SOURCE : peer;
  int value = 0;
  if (strcmp(name, "send") == 0) return MPI_Send(&value, 1, MPI_INT, peer, tag, MPI_COMM_WORLD);
  if (strcmp(name, "ssend") == 0) return MPI_Ssend(&value, 1, MPI_INT, peer, tag, MPI_COMM_WORLD);
  if (strcmp(name, "recv") == 0) return MPI_Recv(&value, 1, MPI_INT, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (strcmp(name, "probe") == 0) return MPI_Probe(source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (strcmp(name, "irecv") == 0 && request_count < kMaxRequestCount) {
    const int index = request_count++;
    return MPI_Irecv(&values[index], 1, MPI_INT, source, tag, MPI_COMM_WORLD, &requests[index]);
  }
  if (strcmp(name, "waitany") == 0) return MPI_Waitany(request_count, requests, &value, MPI_STATUS_IGNORE);
  if (strcmp(name, "waitall") == 0) return MPI_Waitall(request_count, requests, MPI_STATUSES_IGNORE);
  if (strcmp(name, "barrier") == 0) return MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(name, "sleep") == 0) return (int)sleep(kSleepSeconds);
  return MPI_Abort(MPI_COMM_WORLD, 2);
}

static void print_error(int rank, int index, int code) {
  printf("error rank=%d index=%d text=%s\n", rank, index, describe_error_code(code).text);
}

int main(int argument_count, char** arguments) {
  int rank = 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank + 1 >= argument_count) return MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  int code = MPI_SUCCESS;
  int index = 0;
  for (const char* word = strtok(arguments[rank + 1], " "); word != NULL; word = strtok(NULL, " "), ++index) {
    char name[16];
    int peer = 0;
    int tag = 0;
    if (sscanf(word, "%15[a-z]:%d:%d", name, &peer, &tag) != 3) return MPI_Abort(MPI_COMM_WORLD, 2);
    code = run_operation(name, peer, tag);
    if (code != MPI_SUCCESS) break;
  }
  if (code != MPI_SUCCESS) print_error(rank, index, code);
  const int finalize_code = MPI_Finalize();
  if (code == MPI_SUCCESS && finalize_code != MPI_SUCCESS) print_error(rank, index, finalize_code);
  return code != MPI_SUCCESS || finalize_code != MPI_SUCCESS;
}
