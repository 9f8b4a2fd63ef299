// Usage: life_cycle SCENARIO. Exercises initialization, finalization and the errors that end a rank.
#include <mpix.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "support/error_description.h"

static const char* scenario;

static int is_scenario(const char* name) { return strcmp(scenario, name) == 0; }

static void print_state(const char* label) {
  int is_initialized = 0;
  int is_finalized = 0;
  MPI_Initialized(&is_initialized);
  MPI_Finalized(&is_finalized);
  printf("%s: initialized=%d finalized=%d\n", label, is_initialized, is_finalized);
}

static int delete_attribute(MPI_Comm communicator, int key, void* label, void* extra_state) {
  (void)key;
  (void)extra_state;
  print_state(label);
  return MPI_Barrier(communicator);
}

static void attach_label(char* label) {
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, delete_attribute, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, label);
}

static void finalize_at_exit(void) {
  MPI_Finalize();
  print_state("exit");
}

static void print_error(const char* label, int code) {
  const struct ErrorDescription error = describe_error_code(code);
  printf("%s: class %d: %s\n", label, error.error_class, error.text);
}

// Rank 1 crashes while rank 0 waits for it on a communicator whose handler is the only one that returns.
static void report_failure(int rank) {
  MPI_Comm communicator;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_set_errhandler(communicator, MPI_ERRORS_RETURN);
  MPI_Request requests[2];
  for (int tag = 0; tag < 2; ++tag) MPI_Irecv(NULL, 0, MPI_INT, 1, tag, communicator, &requests[tag]);
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) raise(SIGKILL);
  MPI_Status status;
  int result = 0;
  print_error("waitall", MPI_Waitall(1, &requests[0], &status));
  print_error("status", status.MPI_ERROR);
  print_error("test", MPI_Test(&requests[1], &result, MPI_STATUS_IGNORE));
  print_error("iprobe", MPI_Iprobe(0, 0, communicator, &result, MPI_STATUS_IGNORE));
  print_error("send", MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, communicator));
  int failed_rank = -1;
  MPIX_Get_failed_ranks(1, &failed_rank, &result);
  printf("failed: count %d, rank %d\n", result, failed_rank);
}

static void wait_for_unready_partition(void) {
  MPI_Request request;
  MPI_Psend_init(NULL, 1, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argument_count, char** arguments) {
  scenario = argument_count > 1 ? arguments[1] : "";
  int rank = 0;
  if (is_scenario("before_init")) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (is_scenario("callbacks")) print_state("start");
  if (is_scenario("at_exit")) atexit(finalize_at_exit);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (is_scenario("at_exit")) return 0;
  if (is_scenario("callbacks")) attach_label("first");
  if (is_scenario("callbacks")) attach_label("second");
  if (is_scenario("fatal")) MPI_Send(NULL, 0, MPI_INT, 0, -3, MPI_COMM_WORLD);
  if (is_scenario("unreceived")) MPI_Send(NULL, 0, MPI_INT, 0, 4, MPI_COMM_WORLD);
  if (is_scenario("abort") && rank == 0) MPI_Abort(MPI_COMM_WORLD, (int)strtol(arguments[2], NULL, 10));
  if (is_scenario("failure")) report_failure(rank);
  if (is_scenario("unready_partition")) wait_for_unready_partition();
  MPI_Finalize();
  if (is_scenario("after_finalize")) MPI_Barrier(MPI_COMM_WORLD);
  if (is_scenario("callbacks")) print_state("end");
  return 0;
}
