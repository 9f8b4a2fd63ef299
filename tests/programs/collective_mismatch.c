/* Makes one collective call in which the last rank differs from the others, under MPI_ERRORS_RETURN.
 * Usage: collective_mismatch DIFFERENCE COUNT BARRIER_COUNT. The barriers come first.
 * Each rank prints its outcome as a line of JSON. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kInputValue = 1, kDifferentCallValue = 1000 };

static int rank, size, count;
static int *input, *output;

static int has_different_call(void) { return rank == size - 1; }

/* Only the last rank has data, and it has one element more or less than its peers expect. */
static int run_vector_call(const char* difference) {
  int* counts = calloc(size, sizeof(int));
  int* zeros = calloc(size, sizeof(int));
  int code = MPI_ERR_ARG;
  counts[size - 1] = count;
  if (strcmp(difference, "gatherv") == 0) {
    code = MPI_Gatherv(input, has_different_call() ? count + 1 : 0, MPI_INT, output, counts, zeros, MPI_INT, 0,
                       MPI_COMM_WORLD);
  } else if (strcmp(difference, "scatterv") == 0) {
    code = MPI_Scatterv(input, counts, zeros, MPI_INT, output, has_different_call() ? count - 1 : 0, MPI_INT, 0,
                        MPI_COMM_WORLD);
  } else if (strcmp(difference, "alltoallv") == 0) {
    int* send_counts = calloc(size, sizeof(int));
    send_counts[0] = has_different_call() ? count + 1 : 0;
    code = MPI_Alltoallv(input, send_counts, zeros, MPI_INT, output, rank == 0 ? counts : zeros, zeros, MPI_INT,
                         MPI_COMM_WORLD);
    free(send_counts);
  } else if (strcmp(difference, "unexpected_neighbor_block") == 0) {
    const int root = 0, last_rank = size - 1;
    MPI_Comm graph = MPI_COMM_NULL;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, rank == root, &last_rank, MPI_UNWEIGHTED, has_different_call(),
                                   &root, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &graph);
    code = MPI_Neighbor_allgather(input, count, MPI_INT, output, 0, MPI_INT, graph);
  } else if (strcmp(difference, "unexpected_block") == 0) {
    counts[size - 1] = rank == 0;
    code = MPI_Alltoallv(input, counts, zeros, MPI_INT, output, zeros, zeros, MPI_INT, MPI_COMM_WORLD);
  }
  free(counts);
  free(zeros);
  return code;
}

/* Returns the error of a broadcast whose root has twice the others' count, unless the matching call after it fails. */
static int run_call_after_mismatch(void) {
  const int code = MPI_Bcast(has_different_call() ? input : output, has_different_call() ? count : count / 2, MPI_INT,
                             size - 1, MPI_COMM_WORLD);
  int rank_count = 1;
  if (MPI_Allreduce(MPI_IN_PLACE, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) || rank_count != size)
    return MPI_ERR_OTHER;
  return code;
}

/* A loop of tests gets no deadlock error, so only the detection of the mismatch ends it. */
static int poll_allreduce(int own_count) {
  MPI_Request request = MPI_REQUEST_NULL;
  int code = MPI_Iallreduce(input, output, own_count, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
  for (int is_complete = 0; code == MPI_SUCCESS && !is_complete;)
    code = MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  return code;
}

static int run_call(const char* difference) {
  MPI_Comm world = MPI_COMM_WORLD;
  if (strcmp(difference, "count") == 0)
    return MPI_Allreduce(input, output, count + has_different_call(), MPI_INT, MPI_MAX, world);
  if (strcmp(difference, "op") == 0)
    return MPI_Allreduce(input, output, count, MPI_INT, has_different_call() ? MPI_SUM : MPI_MAX, world);
  if (strcmp(difference, "datatype") == 0)
    return MPI_Allreduce(input, output, count, has_different_call() ? MPI_FLOAT : MPI_INT, MPI_MAX, world);
  if (strcmp(difference, "kind") == 0)
    return (has_different_call() ? MPI_Scan : MPI_Allreduce)(input, output, count, MPI_INT, MPI_MAX, world);
  if (strcmp(difference, "broadcast_count") == 0)
    return MPI_Bcast(has_different_call() ? input : output, count + has_different_call(), MPI_INT, size - 1, world);
  if (strcmp(difference, "root") == 0)
    return MPI_Bcast(has_different_call() ? input : output, count, MPI_INT, has_different_call() ? rank : 0, world);
  if (strcmp(difference, "extra_call") == 0)
    return has_different_call() ? MPI_Bcast(input, count, MPI_INT, rank, world) : MPI_SUCCESS;
  if (strcmp(difference, "blocking") == 0) {
    if (!has_different_call()) return MPI_Allreduce(input, output, count, MPI_INT, MPI_MAX, world);
    MPI_Request request;
    MPI_Iallreduce(input, output, count, MPI_INT, MPI_MAX, world, &request);
    return MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (strcmp(difference, "empty") == 0)
    return MPI_Allreduce(input, output, has_different_call() ? 0 : count, MPI_INT, MPI_MAX, world);
  if (strcmp(difference, "polled_empty") == 0) return poll_allreduce(has_different_call() ? 0 : count);
  if (strcmp(difference, "empty_root") == 0)
    return MPI_Bcast(output, has_different_call() ? 0 : count, MPI_INT, size - 1, world);
  if (strcmp(difference, "empty_receivers") == 0)
    return MPI_Bcast(has_different_call() ? input : output, has_different_call() ? count : 0, MPI_INT, size - 1, world);
  if (strcmp(difference, "recovery") == 0) return run_call_after_mismatch();
  MPI_Comm duplicate = MPI_COMM_NULL;
  if (strcmp(difference, "construction") == 0)
    return has_different_call() ? MPI_Comm_dup(world, &duplicate) : MPI_Bcast(input, count, MPI_INT, 0, world);
  if (strcmp(difference, "missing_call") == 0) {
    return has_different_call() ? MPI_Recv(output, 1, MPI_INT, 1, 0, world, MPI_STATUS_IGNORE) : MPI_Barrier(world);
  }
  return run_vector_call(difference);
}

static const char* format_mismatch_flag(int code) {
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  return error_class == MPI_ERR_NOT_SAME ? "true" : "false";
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  count = atoi(arguments[2]);
  input = calloc(count + 1, sizeof(int));
  output = calloc(count + 1, sizeof(int));
  for (int index = 0; index <= count; ++index) input[index] = has_different_call() ? kDifferentCallValue : kInputValue;

  for (int index = atoi(arguments[3]); index > 0; --index) MPI_Barrier(MPI_COMM_WORLD);
  const int code = run_call(arguments[1]);
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  const int finalize_code = MPI_Finalize();
  int foreign_count = 0;
  for (int index = 0; index <= count; ++index)
    foreign_count += has_different_call() ? output[index] == kInputValue : output[index] >= kDifferentCallValue;
  printf("{\"rank\": %d, \"call_mismatch\": %s, \"finalize_mismatch\": %s, \"foreign_count\": %d, \"text\": \"%s\"}\n",
         rank, format_mismatch_flag(code), format_mismatch_flag(finalize_code), foreign_count, text);
  return 0;
}
