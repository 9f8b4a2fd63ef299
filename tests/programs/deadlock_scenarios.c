// Usage: deadlock_scenarios SCENARIO [fatal]. Each rank that gets an error prints its class and text.
#include <mpi.h>
#include <mpix.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kMiB = 1 << 20, kTag = 7, kSuspicionSeconds = 25 };

static int rank;
static int rank_count;
static int value;

static int receive_from(int source) {
  return MPI_Recv(&value, 1, MPI_INT, source, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
static int send_to(int destination) { return MPI_Send(&rank, 1, MPI_INT, destination, kTag, MPI_COMM_WORLD); }

static int start_receive(int source, MPI_Request* request) {
  static int values[8];
  return MPI_Irecv(&values[source % 8], 1, MPI_INT, source, kTag, MPI_COMM_WORLD, request);
}

static int run_ring(void) { return receive_from((rank + 1) % rank_count); }

// Ranks 1 and 2 deadlock while ranks 0 and 3 exchange messages for 12 s.
static int run_partial(void) {
  if (rank == 1 || rank == 2) return receive_from(3 - rank);
  int code = MPI_SUCCESS;
  for (int step = 0; step < 600 && code == MPI_SUCCESS; ++step) {
    code = MPI_Sendrecv_replace(&value, 1, MPI_INT, 3 - rank, 0, 3 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    usleep(20000);
  }
  if (code == MPI_SUCCESS) printf("rank %d completed\n", rank);
  return code;
}

static int exchange_large_message(int byte_count, int receive_tag) {
  char* buffer = calloc(byte_count, 1);
  int code = MPI_Send(buffer, byte_count, MPI_BYTE, 1 - rank, kTag, MPI_COMM_WORLD);
  if (code == MPI_SUCCESS)
    code = MPI_Recv(buffer, byte_count, MPI_BYTE, 1 - rank, receive_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  free(buffer);
  return code;
}

static int run_wrong_tag(void) { return exchange_large_message(4 * kMiB, kTag + 1); }
static int run_over_limit(void) { return exchange_large_message(65 * kMiB, kTag); }
static int run_send_first(void) { return exchange_large_message(8, kTag); }
static int run_collective(void) { return rank == 0 ? MPI_Barrier(MPI_COMM_WORLD) : receive_from(0); }
static int run_wildcard(void) { return receive_from(rank == 0 ? MPI_ANY_SOURCE : 0); }
static int run_probe(void) { return MPI_Probe(1 - rank, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }
static int run_finalize(void) { return rank == 0 ? MPI_SUCCESS : receive_from(0); }

// Ranks 0 and 1 deadlock through a broadcast, while a barrier of theirs waits for rank 2, which computes for 12 s.
static int run_unrelated_collective(void) {
  MPI_Comm pair = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
  if (rank == 2) return (int)sleep(12);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  return rank == 0 ? MPI_Bcast(&value, 1, MPI_INT, 1, pair) : receive_from(0);
}

static int wait_for_rank_1_or_2(void) {
  MPI_Request requests[2];
  start_receive(1, &requests[0]);
  start_receive(2, &requests[1]);
  int index = 0;
  const int code = MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
  if (code != MPI_SUCCESS) return code;
  send_to(1);
  return MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static int run_waitany(void) { return rank == 0 ? wait_for_rank_1_or_2() : receive_from(0); }

// Ranks 0 and 1 form a cycle that rank 2 ends after `seconds`.
static int run_late_sender(int seconds, int uses_wildcard) {
  if (rank == 2) return sleep(seconds), send_to(0);
  if (rank == 1) return receive_from(0) || send_to(0);
  return uses_wildcard ? receive_from(MPI_ANY_SOURCE) || send_to(1) || receive_from(1) : wait_for_rank_1_or_2();
}

static int run_late_waitany(void) { return run_late_sender(5, 0); }
static int run_late_wildcard(void) { return run_late_sender(kSuspicionSeconds, 1); }

// Rank 1 waits for rank 0 in a barrier that rank 0 completes in the background, while it waits for rank 1.
static int run_background_collective(void) {
  MPI_Request request;
  if (rank == 2) sleep(5);
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  if (rank == 0) return receive_from(1) || MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Wait(&request, MPI_STATUS_IGNORE) || (rank == 1 && send_to(0));
}

static void enable_shared_stage(void) {
  for (int call = 0; call < 10; ++call) MPI_Barrier(MPI_COMM_WORLD);
}

// Rank 0 fills its part of the shared memory with broadcasts that rank 1 never makes.
static int run_unread_broadcasts(void) {
  enable_shared_stage();
  int code = rank == 0 ? MPI_SUCCESS : receive_from(0);
  while (code == MPI_SUCCESS) code = MPI_Bcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return code;
}

// Rank 1 waits for rank 0 in a broadcast that rank 0 has queued behind a reduction, which waits for rank 2.
static int run_queued_collective(void) {
  enable_shared_stage();
  int sum = 0;
  MPI_Request requests[2];
  if (rank == 2) sleep(5);
  MPI_Ireduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Ibcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD, &requests[1]);
  return (rank == 0 && receive_from(1)) || MPI_Waitall(2, requests, MPI_STATUSES_IGNORE) || (rank == 1 && send_to(0));
}

// The send of rank 0 to rank 1 completes from the send buffer once rank 2 has emptied it.
static int run_full_send_buffer(void) {
  const int byte_count = 40 * kMiB;
  char* buffer = calloc(byte_count, 1);
  int code = MPI_SUCCESS;
  if (rank == 0) {
    code = MPI_Send(buffer, byte_count, MPI_BYTE, 2, 0, MPI_COMM_WORLD) ||
           MPI_Send(buffer, byte_count, MPI_BYTE, 1, 0, MPI_COMM_WORLD) || send_to(1);
  } else {
    code = rank == 1 ? receive_from(0) : (int)sleep(5);
    code = code || MPI_Recv(buffer, byte_count, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  free(buffer);
  return code;
}

static int run_test_loop(void) {
  MPI_Request request;
  int code = start_receive(1 - rank, &request);
  int is_complete = 0;
  for (const double deadline = MPI_Wtime() + kSuspicionSeconds; !code && !is_complete && MPI_Wtime() < deadline;) {
    code = MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    usleep(1000);
  }
  return code || send_to(1 - rank) || MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void* send_after_delay(void* argument) {
  sleep(kSuspicionSeconds);
  send_to(1 - rank);
  return argument;
}

static int run_threads(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, send_after_delay, NULL);
  const int code = receive_from(1 - rank);
  pthread_join(thread, NULL);
  return code;
}

// Rank 0 waits for a line of input, and the others for rank 0.
static int run_slow_root(void) {
  if (rank != 0) return receive_from(0);
  printf("reading input\n");
  int code = getchar() == EOF;
  for (int peer = 1; peer < rank_count; ++peer) code |= send_to(peer);
  return code;
}

static int run_scenario(const char* name) {
#define SCENARIO(scenario) \
  { #scenario, run_##scenario }
  const struct {
    const char* name;
    int (*run)(void);
  } scenarios[] = {SCENARIO(ring),
                   SCENARIO(partial),
                   SCENARIO(wrong_tag),
                   SCENARIO(over_limit),
                   SCENARIO(send_first),
                   SCENARIO(collective),
                   SCENARIO(wildcard),
                   SCENARIO(probe),
                   SCENARIO(finalize),
                   SCENARIO(waitany),
                   SCENARIO(late_waitany),
                   SCENARIO(late_wildcard),
                   SCENARIO(background_collective),
                   SCENARIO(unrelated_collective),
                   SCENARIO(unread_broadcasts),
                   SCENARIO(queued_collective),
                   SCENARIO(full_send_buffer),
                   SCENARIO(test_loop),
                   SCENARIO(threads),
                   SCENARIO(slow_root)};
  for (size_t index = 0; index < sizeof scenarios / sizeof scenarios[0]; ++index) {
    if (strcmp(name, scenarios[index].name) == 0) return scenarios[index].run();
  }
  return MPI_Abort(MPI_COMM_WORLD, 2);
}

static void print_error(int code, double start_time) {
  const struct ErrorDescription error = describe_error_code(code);
  printf("error rank=%d is_deadlock=%d elapsed_s=%.1f text=%s\n", rank, error.error_class == MPIX_ERR_DEADLOCK,
         MPI_Wtime() - start_time, error.text);
}

int main(int argc, char** argv) {
  int thread_level = 0;
  MPI_Init_thread(&argc, &argv, strcmp(argv[1], "threads") == 0 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &thread_level);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc < 3) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  }
  const double start_time = MPI_Wtime();
  const int code = run_scenario(argv[1]);
  if (code != MPI_SUCCESS) print_error(code, start_time);
  const int finalize_code = MPI_Finalize();
  if (finalize_code != MPI_SUCCESS) print_error(finalize_code, start_time);
  return code != MPI_SUCCESS || finalize_code != MPI_SUCCESS;
}
