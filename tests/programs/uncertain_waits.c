// Usage: uncertain_waits SCENARIO RELEASE_PATH. The first scenarios are correct programs whose waits end once
// RELEASE_PATH exists. A busy rank stays outside MPI until the job ends.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kMiB = 1 << 20, kMaxRankCount = 32 };

static int rank;
static int rank_count;
static int value;
static const char* release_path;
static MPI_Request generalized_request;

static void wait_for_release(void) {
  while (access(release_path, F_OK) != 0) usleep(100000);
}

static void receive_from(int source, MPI_Comm communicator) {
  MPI_Recv(&value, 1, MPI_INT, source, 0, communicator, MPI_STATUS_IGNORE);
}

static MPI_Request start_generalized_request(void) {
  MPI_Grequest_start(NULL, NULL, NULL, NULL, &generalized_request);
  return generalized_request;
}

static void complete_if_released(int signal_number) {
  (void)signal_number;
  if (access(release_path, F_OK) == 0) {
    MPI_Grequest_complete(generalized_request);  // NOLINT(bugprone-signal-handler): the scenario
  } else {
    alarm(1);
  }
}

static void run_signal_handler(void) {
  MPI_Request request = start_generalized_request();
  signal(SIGALRM, complete_if_released);
  alarm(1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void* complete_after_release(void* argument) {
  wait_for_release();
  MPI_Grequest_complete(generalized_request);
  return argument;
}

// The generalized request follows more receives than a report lists.
static void run_wide_wait(void) {
  if (rank > 0) {
    wait_for_release();
    MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    return;
  }
  MPI_Request requests[kMaxRankCount];
  for (int peer = 1; peer < rank_count; ++peer) {
    MPI_Irecv(NULL, 0, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[peer - 1]);
  }
  requests[rank_count - 1] = start_generalized_request();
  pthread_t thread;
  pthread_create(&thread, NULL, complete_after_release, NULL);
  MPI_Waitall(rank_count, requests, MPI_STATUSES_IGNORE);
  pthread_join(thread, NULL);
}

// Of rank 0's last two sends, only the second fits into the send buffer once rank 2 has received.
static void run_short_send_after_long_send(void) {
  static char buffer[40 * kMiB];
  if (rank > 0) {
    rank == 1 ? receive_from(0, MPI_COMM_WORLD) : wait_for_release();
    for (int index = 0; index < (rank == 1 ? 3 : 1); ++index) {
      MPI_Recv(buffer, sizeof buffer, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return;
  }
  MPI_Send(buffer, 40 * kMiB, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
  MPI_Send(buffer, 20 * kMiB, MPI_BYTE, 2, 1, MPI_COMM_WORLD);
  MPI_Request requests[2];
  MPI_Isend(buffer, 40 * kMiB, MPI_BYTE, 1, 1, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(buffer, 10 * kMiB, MPI_BYTE, 1, 1, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitany(2, requests, &value, MPI_STATUS_IGNORE);
  MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

// In each group of four, member 3 waits for member 1, which waits in a reduction that member 0 delays. Only the first
// group's member 3 has started the reduction, so only the second group is in a deadlock. No rank finalizes.
static void run_started_and_missing_member(void) {
  MPI_Comm group = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 4, rank, &group);
  if (rank >= 4) MPI_Comm_set_errhandler(group, MPI_ERRORS_RETURN);
  int sum = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) wait_for_release();
  if (rank != 4 && rank != 7) MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, group, &request);
  if (rank % 4 == 3) receive_from(1, group);
  // A wait for MPI_REQUEST_NULL would repeat rank 7's error, outside the group and so fatally.
  if (request != MPI_REQUEST_NULL) MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(&rank, 1, MPI_INT, 3, 0, group);
  if (rank < 4) printf("sum %d\n", sum);
  fflush(stdout);
  pause();
}

static void run_cycle_beside_generalized(void) {
  MPI_Request requests[2] = {start_generalized_request(), MPI_REQUEST_NULL};
  MPI_Irecv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

// Rank 0 waits for all others, of which only the last is not busy.
static void run_cycle_through_last_receive(void) {
  if (rank == rank_count - 1) receive_from(0, MPI_COMM_WORLD);
  if (rank > 0) pause();
  MPI_Request requests[kMaxRankCount];
  for (int peer = 1; peer < rank_count; ++peer)
    MPI_Irecv(NULL, 0, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[peer - 1]);
  MPI_Waitall(rank_count - 1, requests, MPI_STATUSES_IGNORE);
}

// The third long send of ranks 0 to 2 would not fit into the send buffer even after the busy rank 3 has received.
static void run_shared_send_buffer(void) {
  static char buffer[24 * kMiB];
  if (rank == 3) pause();
  MPI_Send(buffer, 2 * kMiB, MPI_BYTE, 3, 0, MPI_COMM_WORLD);
  for (int index = 0; index < 3; ++index) {
    MPI_Send(buffer, sizeof buffer, MPI_BYTE, (rank + 1 + index % 2) % 3, 0, MPI_COMM_WORLD);
  }
}

// The first barriers set up the shared-memory stage, which MPI_Ialltoallv does not use.
static void run_mismatch_in_stage(void) {
  for (int index = 0; index < 10; ++index) MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Barrier(MPI_COMM_WORLD);
    return;
  }
  MPI_Request request = MPI_REQUEST_NULL;
  const int counts[2] = {1, 1};
  const int offsets[2] = {0, 1};
  int output[2];
  MPI_Ialltoallv(counts, counts, offsets, MPI_INT, output, counts, offsets, MPI_INT, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void run_short_work_between_tests(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(&value, 1, MPI_INT, rank, 0, MPI_COMM_WORLD, &request);
  for (int is_complete = 0; !is_complete; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE)) {
    for (volatile int index = 0; index < 100; index = index + 1) continue;
  }
}

int main(int argc, char** argv) {
  const struct {
    const char* name;
    void (*run)(void);
  } scenarios[] = {{"signal_handler", run_signal_handler},
                   {"wide_wait", run_wide_wait},
                   {"short_send_after_long_send", run_short_send_after_long_send},
                   {"started_and_missing_member", run_started_and_missing_member},
                   {"cycle_beside_generalized", run_cycle_beside_generalized},
                   {"cycle_through_last_receive", run_cycle_through_last_receive},
                   {"shared_send_buffer", run_shared_send_buffer},
                   {"mismatch_in_stage", run_mismatch_in_stage},
                   {"short_work_between_tests", run_short_work_between_tests}};
  for (size_t index = 0; argc > 1 && index < sizeof scenarios / sizeof scenarios[0]; ++index) {
    if (strcmp(argv[1], scenarios[index].name) != 0) continue;
    release_path = argv[2];
    int thread_level = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &thread_level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    scenarios[index].run();
    return MPI_Finalize();
  }
  return 2;
}
