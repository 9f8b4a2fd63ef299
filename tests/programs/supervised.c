// A program for tests of mpiexec. Usage: supervised SCENARIO [RANK [STOP_FILE]]
//
//   identity       prints the rank, the size, MPI_APPNUM, the sum of all ranks and the number of ranks on its node
//   run            exchanges messages until STOP_FILE exists; prints any error and exits with status 5
//   run_fatal      the same under MPI_ERRORS_ARE_FATAL
//   linger         like run, but sleeps after an error
//   crash, crash_once, exit, abort, early_exit, early_stop
//                  like run, but RANK fails; crash_once does so in the first attempt only, and the job then ends
//   compute        RANK makes no MPI call until STOP_FILE exists, and the others wait for it
//   late_status    RANK returns 7 after MPI_Finalize
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kErrorStatus = 5, kLateStatus = 7, kAbortCode = 42, kStepDelayUs = 5000 };

static const char* scenario;
static const char* stop_file = "";
static int rank;
static int rank_count;

static bool is_scenario(const char* name) { return strcmp(scenario, name) == 0; }

static int read_variable(const char* name) { return getenv(name) != NULL ? atoi(getenv(name)) : -1; }

static void check_result(int code) {
  if (code == MPI_SUCCESS) return;
  const struct ErrorDescription error = describe_error_code(code);
  printf("error on %d: %s: %s\n", rank, error.error_class == MPI_ERR_PROC_ABORTED ? "aborted" : "other", error.text);
  while (is_scenario("linger")) pause();
  exit(kErrorStatus);
}

static void print_identity(void) {
  int* program_index = NULL;
  int is_set = 0;
  int sum = 0;
  int local_count = 0;
  MPI_Comm node;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &program_index, &is_set);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &local_count);
  MPI_Comm_free(&node);
  printf("rank=%d size=%d program=%d sum=%d local=%d\n", rank, rank_count, *program_index, sum, local_count);
}

static void inject_fault(void) {
  if (is_scenario("crash") || (is_scenario("crash_once") && read_variable("LIBRA_RESTART_COUNT") == 0)) raise(SIGKILL);
  if (is_scenario("exit")) exit(0);
  if (is_scenario("abort")) MPI_Abort(MPI_COMM_WORLD, kAbortCode);
  while (is_scenario("compute") && access(stop_file, F_OK) != 0) usleep(kStepDelayUs);
}

static void exchange_messages(void) {
  for (int should_stop = 0; should_stop == 0; usleep(kStepDelayUs)) {
    int value = rank;
    check_result(MPI_Sendrecv_replace(&value, 1, MPI_INT, (rank + 1) % rank_count, 0,
                                      (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    should_stop = is_scenario("crash_once") || is_scenario("late_status") || access(stop_file, F_OK) == 0;
    check_result(MPI_Allreduce(MPI_IN_PLACE, &should_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD));
  }
}

int main(int argument_count, char** arguments) {
  scenario = arguments[1];
  const int selected_rank = argument_count > 2 ? atoi(arguments[2]) : 0;
  if (argument_count > 3) stop_file = arguments[3];
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (is_scenario("early_exit") && read_variable("LIBRA_RANK") == selected_rank) return 0;
  if (is_scenario("early_stop") && read_variable("LIBRA_RANK") == selected_rank) raise(SIGSTOP);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (is_scenario("identity")) {
    print_identity();
    return MPI_Finalize();
  }
  if (!is_scenario("run_fatal")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  check_result(MPI_Barrier(MPI_COMM_WORLD));
  printf("ready %d\n", rank);
  if (rank == selected_rank) inject_fault();
  exchange_messages();
  printf("done %d\n", rank);
  MPI_Finalize();
  return is_scenario("late_status") && rank == selected_rank ? kLateStatus : 0;
}
