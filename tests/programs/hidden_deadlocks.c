// Usage: hidden_deadlocks SCENARIO [WARMUP_COUNT]. Errors are fatal unless the scenario says otherwise. A busy rank
// stays outside MPI until the job ends.
#include <mpi.h>
#include <mpix.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "support/error_description.h"
#include "support/sanitizer_handlers.h"

// kDetectionSeconds lets the detector examine a wait several times.
enum { kMiB = 1 << 20, kDetectionSeconds = 5 };

static int rank;
static int value;

static int receive_from(int source) {
  return MPI_Recv(&value, 1, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
static void send_to(int destination) { MPI_Send(&rank, 1, MPI_INT, destination, 0, MPI_COMM_WORLD); }
static void reduce_all(void) { MPI_Allreduce(&rank, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); }

static void run_busy_member(void) {
  if (rank == 0) pause();
  if (rank == 3) receive_from(1);
  reduce_all();
}

static void run_busy_member_in_finalize(void) {
  if (rank == 0) pause();
  if (rank == 3) receive_from(1);
}

// The result of rank 3 has data of rank 1. The environment variable COLLECTIVE selects the call.
static void run_selected_collective(MPI_Comm halves) {
  const char* name = getenv("COLLECTIVE");
  const int counts[] = {1, 2, 1, 1};
  const int own_counts[] = {counts[rank], counts[rank], counts[rank], counts[rank]};
  const int offsets[] = {0, 2, 4, 6};
  const int input[8] = {0};
  int output[8];
  MPI_Comm world = MPI_COMM_WORLD;
  if (strcmp(name, "allgatherv") == 0)
    MPI_Allgatherv(input, counts[rank], MPI_INT, output, counts, offsets, MPI_INT, world);
  if (strcmp(name, "alltoallv") == 0)
    MPI_Alltoallv(input, own_counts, offsets, MPI_INT, output, counts, offsets, MPI_INT, world);
  if (strcmp(name, "gatherv") == 0)
    MPI_Gatherv(input, counts[rank], MPI_INT, output, counts, offsets, MPI_INT, 3, world);
  if (strcmp(name, "scatterv") == 0)
    MPI_Scatterv(input, counts, offsets, MPI_INT, output, counts[rank], MPI_INT, 1, world);
  if (strcmp(name, "reduce_scatter") == 0) MPI_Reduce_scatter(input, output, counts, MPI_INT, MPI_SUM, world);
  if (strcmp(name, "scan") == 0) MPI_Scan(input, output, 1, MPI_INT, MPI_SUM, world);
  if (strcmp(name, "exscan") == 0) MPI_Exscan(input, output, 1, MPI_INT, MPI_SUM, world);
  if (strcmp(name, "inter_barrier") == 0) MPI_Barrier(halves);
  if (strcmp(name, "inter_allreduce") == 0) MPI_Allreduce(input, output, 1, MPI_INT, MPI_SUM, halves);
  if (strcmp(name, "inter_allgather") == 0) MPI_Allgather(input, 1, MPI_INT, output, 1, MPI_INT, halves);
  const int roots[] = {MPI_PROC_NULL, MPI_ROOT, 1, 1};
  if (strcmp(name, "inter_bcast") == 0) MPI_Bcast(output, 1, MPI_INT, roots[rank], halves);
}

static MPI_Comm connect_halves(void) {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm halves = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &halves);
  return halves;
}

static void run_busy_members(void) {
  MPI_Comm halves = connect_halves();
  if (rank % 2 == 0) pause();
  if (rank == 1) receive_from(3);
  run_selected_collective(halves);
}

// Correct: rank 1 waits for rank 3 only after its own part.
static void run_late_members(void) {
  MPI_Comm halves = connect_halves();
  if (rank % 2 == 0) sleep(kDetectionSeconds);
  run_selected_collective(halves);
  if (rank == 1) receive_from(3);
  if (rank == 3) send_to(1);
}

static void run_pending_barrier(void) {
  if (rank >= 2) pause();
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  if (rank == 0) receive_from(1);
  MPI_Bcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD);
}

// Correct: rank 3 has started the reduction that rank 1 waits in.
static void run_started_member(void) {
  if (rank == 0) sleep(kDetectionSeconds);
  int sum = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  if (rank == 3) receive_from(1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) send_to(3);
}

static void execute_request(MPI_Request* request, int execution_count) {
  for (int index = 0; index < execution_count; ++index) {
    MPI_Start(request);
    MPI_Wait(request, MPI_STATUS_IGNORE);
  }
}

// Rank 1 has executed another request more often than rank 3 has started the one that it waits for.
static void run_persistent_busy_members(void) {
  MPI_Request requests[2];
  for (int index = 0; index < 2; ++index)
    MPI_Allreduce_init(&rank, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[index]);
  execute_request(&requests[0], atoi(getenv("EXECUTION_COUNT")));
  execute_request(&requests[1], 5);
  if (rank % 2 == 0) pause();
  if (rank == 1) receive_from(3);
  execute_request(&requests[0], 1);
}

// Correct: rank 1 has started both reductions in the other order. As the root of the broadcast it is several executions
// ahead, and has freed that request if FREE_REQUEST is set.
static void run_persistent_late_members(void) {
  int results[3] = {0};
  MPI_Request requests[3];
  for (int index = 0; index < 2; ++index)
    MPI_Allreduce_init(&rank, &results[index], 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[index]);
  MPI_Bcast_init(&results[2], 1, MPI_INT, 1, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[2]);
  execute_request(&requests[0], 2);
  if (rank % 2 == 0) sleep(kDetectionSeconds);
  for (int index = 0; index < 2; ++index) MPI_Start(&requests[rank == 1 ? 1 - index : index]);
  if (rank != 1) MPI_Start(&requests[2]);
  if (rank == 1) {
    execute_request(&requests[2], 3);
    if (getenv("FREE_REQUEST") != NULL) MPI_Request_free(&requests[2]);
    receive_from(3);
  }
  MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
  if (rank != 1) execute_request(&requests[2], 2);
  if (rank == 3) send_to(1);
  for (int index = 0; index < 3; ++index) {
    if (requests[index] != MPI_REQUEST_NULL) MPI_Request_free(&requests[index]);
  }
}

// The count of rank 0 is the mean of all counts.
static void run_unequal_executions(void) {
  const int execution_counts[] = {2, 3, 1};
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Bcast_init(&value, 1, MPI_INT, 1, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  execute_request(&request, execution_counts[rank]);
  MPI_Request_free(&request);
}

// Rank 3 waits on a communicator that rank 1 lacks. The environment variable MISSING_REASON selects why.
static void run_missing_communicator(void) {
  const char* reason = getenv("MISSING_REASON");
  MPI_Comm halves = connect_halves();
  MPI_Comm duplicate = MPI_COMM_NULL;
  MPI_Comm merged = MPI_COMM_NULL;
  if (rank != 1 || strcmp(reason, "not_created") != 0) MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  if (rank % 2 == 0) pause();
  if (rank == 1 && strcmp(reason, "freed") == 0) MPI_Comm_free(&duplicate);
  if (rank == 1) receive_from(3);
  strcmp(reason, "no_union") == 0 ? MPI_Intercomm_merge(halves, 0, &merged) : MPI_Barrier(duplicate);
}

// Correct: the root has made its broadcast, and has then freed that communicator and FREED_COUNT others.
static void run_freed_by_root(void) {
  MPI_Comm duplicate = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  if (rank % 2 == 0) sleep(kDetectionSeconds);
  MPI_Bcast(&value, 1, MPI_INT, 1, duplicate);
  MPI_Comm_free(&duplicate);
  for (int count = atoi(getenv("FREED_COUNT")); count > 0; --count) {
    MPI_Comm_dup(MPI_COMM_SELF, &duplicate);
    MPI_Comm_free(&duplicate);
  }
  if (rank == 1) receive_from(3);
  if (rank == 3) send_to(1);
}

// Needs more than 9 ranks, so that the last one is no child of rank 0 in the tree.
static void run_blocked_group_leader(void) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm communicator = MPI_COMM_NULL;
  int size = 0;
  MPI_Comm_group(MPI_COMM_WORLD, &group);
  MPI_Group_size(group, &size);
  if (rank == 0) receive_from(size - 1);
  if (rank < size - 1) pause();
  MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &communicator);
}

static void run_missing_partition(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank > 0) pause();
  MPI_Psend_init(&value, 1, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void run_generalized(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank > 0) pause();
  reset_sanitizer_handlers();
  MPI_Grequest_start(NULL, NULL, NULL, NULL, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void* complete_after_delay(void* request) {
  sleep(kDetectionSeconds);
  MPI_Grequest_complete(*(MPI_Request*)request);
  return NULL;
}

// Correct: another thread completes the request.
static void run_generalized_with_thread(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(NULL, NULL, NULL, NULL, &request);
  MPI_Request copy = request;
  pthread_t thread;
  pthread_create(&thread, NULL, complete_after_delay, &copy);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  pthread_join(thread, NULL);
}

static void run_staged_for_busy_rank(void) {
  static char buffer[40 * kMiB];
  if (rank >= 2) pause();
  MPI_Send(buffer, 2 * kMiB, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
  for (int index = 0; index < 2; ++index) MPI_Send(buffer, sizeof buffer, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
}

static void test_with_null_wait(void) {
  MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Irecv(&value, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, &requests[0]);
  for (int is_complete = 0; !is_complete; usleep(100000)) {
    MPI_Test(&requests[0], &is_complete, MPI_STATUS_IGNORE);
    MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  }
}

static void test_with_computation(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(&value, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, &request);
  for (int is_complete = 0; !is_complete; usleep(100000)) {
    for (volatile int index = 0; index < 10000000; index = index + 1) continue;
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  }
}

static void run_ignored_error(void) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  receive_from(rank ^ 1);
}

int main(int argc, char** argv) {
  const struct {
    const char* name;
    void (*run)(void);
    int thread_level;
  } scenarios[] = {{"busy_member", run_busy_member, MPI_THREAD_SINGLE},
                   {"busy_member_in_finalize", run_busy_member_in_finalize, MPI_THREAD_SINGLE},
                   {"busy_members", run_busy_members, MPI_THREAD_SINGLE},
                   {"late_members", run_late_members, MPI_THREAD_SINGLE},
                   {"pending_barrier", run_pending_barrier, MPI_THREAD_SINGLE},
                   {"started_member", run_started_member, MPI_THREAD_SINGLE},
                   {"persistent_busy_members", run_persistent_busy_members, MPI_THREAD_SINGLE},
                   {"persistent_late_members", run_persistent_late_members, MPI_THREAD_SINGLE},
                   {"unequal_executions", run_unequal_executions, MPI_THREAD_SINGLE},
                   {"missing_communicator", run_missing_communicator, MPI_THREAD_SINGLE},
                   {"freed_by_root", run_freed_by_root, MPI_THREAD_SINGLE},
                   {"blocked_group_leader", run_blocked_group_leader, MPI_THREAD_SINGLE},
                   {"missing_partition", run_missing_partition, MPI_THREAD_MULTIPLE},
                   {"generalized", run_generalized, MPI_THREAD_SINGLE},
                   {"generalized_with_thread", run_generalized_with_thread, MPI_THREAD_MULTIPLE},
                   {"staged_for_busy_rank", run_staged_for_busy_rank, MPI_THREAD_SINGLE},
                   {"null_wait", test_with_null_wait, MPI_THREAD_SINGLE},
                   {"computing_tests", test_with_computation, MPI_THREAD_SINGLE},
                   {"ignored_error", run_ignored_error, MPI_THREAD_SINGLE}};
  for (size_t index = 0; index < sizeof scenarios / sizeof scenarios[0]; ++index) {
    if (strcmp(argv[1], scenarios[index].name) != 0) continue;
    int thread_level = 0;
    MPI_Init_thread(&argc, &argv, scenarios[index].thread_level, &thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int count = argc > 2 ? atoi(argv[2]) : 0; count > 0; --count) MPI_Barrier(MPI_COMM_WORLD);
    scenarios[index].run();
    const int code = MPI_Finalize();
    if (code != MPI_SUCCESS) printf("MPI_Finalize: %s\n", describe_error_code(code).text);
    return 0;
  }
  return 2;
}
