// Usage: unchecked_mismatch FORM BARRIER_COUNT OTHER_CALL_COUNT. After the barriers, the last rank and then each other
// rank name themselves as the root of a blocking, nonblocking or persistent broadcast. In between, all make
// OTHER_CALL_COUNT broadcasts on another communicator. Each rank prints its result or its errors.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "support/error_description.h"

static int run_broadcast(const char* form, int* value, int root) {
  if (strcmp(form, "blocking") == 0) return MPI_Bcast(value, 1, MPI_INT, root, MPI_COMM_WORLD);
  MPI_Request request = MPI_REQUEST_NULL;
  if (strcmp(form, "nonblocking") == 0) {
    MPI_Ibcast(value, 1, MPI_INT, root, MPI_COMM_WORLD, &request);
  } else {
    MPI_Bcast_init(value, 1, MPI_INT, root, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Start(&request);
  }
  const int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  return code;
}

static void broadcast_as_root(const char* form, int rank) {
  int value = rank;
  const int code = run_broadcast(form, &value, rank);
  code == MPI_SUCCESS ? printf("result %d\n", value) : printf("%s\n", describe_error_code(code).text);
  fflush(stdout);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int count = atoi(argv[2]); count > 0; --count) MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) broadcast_as_root(argv[1], rank);
  MPI_Barrier(other);
  for (int count = atoi(argv[3]); count > 0; --count) MPI_Bcast(&size, 1, MPI_INT, 0, other);
  if (rank < size - 1) broadcast_as_root(argv[1], rank);
  MPI_Comm_free(&other);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  const int code = MPI_Finalize();
  if (code != MPI_SUCCESS) printf("%s\n", describe_error_code(code).text);
  return 0;
}
