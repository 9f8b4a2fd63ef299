// Checks the register state after many kinds of MPI call, and inside the callbacks. It does no floating-point
// arithmetic itself. Usage: register_calls MODE, with a mode of register_state.h, under mpiexec --checkpoint-dir.
#include <float.h>
#include <math.h>
#include <mpi.h>
#include <mpix.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "register_state.h"

#define CHECK_CALL(call) ((void)(call), check_register_state(#call))
#define COUNT_ELEMENTS(array) ((int)(sizeof(array) / sizeof(array)[0]))

// The largest messages use non-temporal stores. Enough rounds for a pair of ranks to move to a direct link.
enum { kMaxCount = 5 << 20, kRoundCount = 30, kPendingCount = 200 };

static double input[kMaxCount];
static double output[kMaxCount];
static int rank;
static int rank_count;
static int next;
static int previous;
static int callback_count;

static void require(bool condition, const char* description) {
  if (condition) return;
  fprintf(stderr, "check failed on rank %d: %s\n", rank, description);
  _Exit(1);
}

static bool have_same_bits(const void* left, const void* right, size_t byte_count) {
  return memcmp(left, right, byte_count) == 0;
}

static void exchange_messages(int count, MPI_Datatype type) {
  MPI_Request requests[2];
  CHECK_CALL(MPI_Irecv(output, count, type, previous, 0, MPI_COMM_WORLD, &requests[0]));
  CHECK_CALL(MPI_Isend(input, count, type, next, 0, MPI_COMM_WORLD, &requests[1]));
  CHECK_CALL(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
  CHECK_CALL(MPI_Send(input, count, type, next, 0, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  CHECK_CALL(MPI_Recv(output, count, type, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  CHECK_CALL(MPI_Irecv(output, count, type, previous, 0, MPI_COMM_WORLD, &requests[0]));
  CHECK_CALL(MPI_Issend(input, count, type, next, 0, MPI_COMM_WORLD, &requests[1]));
  for (int is_done = 0; !is_done;) CHECK_CALL(MPI_Testall(2, requests, &is_done, MPI_STATUSES_IGNORE));
  CHECK_CALL(
      MPI_Sendrecv(input, count, type, previous, 1, output, count, type, next, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
}

// Grows the hash tables of the posted and the unexpected queue.
static void match_in_reverse_order(void) {
  MPI_Request requests[kPendingCount];
  for (int tag = 0; tag < kPendingCount; ++tag) {
    CHECK_CALL(MPI_Irecv(&output[tag], 1, MPI_DOUBLE, previous, tag, MPI_COMM_WORLD, &requests[tag]));
  }
  for (int tag = 2 * kPendingCount - 1; tag >= 0; --tag) {
    CHECK_CALL(MPI_Send(input, 1, MPI_DOUBLE, next, tag, MPI_COMM_WORLD));
  }
  CHECK_CALL(MPI_Waitall(kPendingCount, requests, MPI_STATUSES_IGNORE));
  for (int tag = kPendingCount; tag < 2 * kPendingCount; ++tag) {
    CHECK_CALL(MPI_Recv(output, 1, MPI_DOUBLE, previous, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  }
}

static void run_collectives(int count, MPI_Op user_operation) {
  MPI_Request request;
  CHECK_CALL(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_CALL(MPI_Bcast(output, count, MPI_DOUBLE, 1, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Allgather(input, count, MPI_DOUBLE, output, count, MPI_DOUBLE, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Alltoall(input, count, MPI_DOUBLE, output, count, MPI_DOUBLE, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Gather(input, count, MPI_DOUBLE, output, count, MPI_DOUBLE, 0, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Allreduce(input, output, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Allreduce(input, output, count, MPI_DOUBLE, user_operation, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Reduce(input, output, count, MPI_FLOAT, MPI_MAX, 0, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Scan(input, output, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Reduce_scatter_block(input, output, count, MPI_DOUBLE, MPI_PROD, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Iallreduce(input, output, count, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD, &request));
  CHECK_CALL(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_CALL(MPIX_Allreduce_exact_sum(input, count, output, MPI_COMM_WORLD));
}

// The arbitrary bits of `input` include NaNs, subnormal numbers, and operands that overflow.
static void reduce_every_kind_of_number(void) {
  const MPI_Datatype types[] = {MPI_INT8_T,      MPI_INT64_T,
                                MPI_FLOAT,       MPI_DOUBLE,
                                MPI_LONG_DOUBLE, MPI_REAL2,
                                MPI_REAL16,      MPI_C_DOUBLE_COMPLEX,
                                MPI_COMPLEX4,    MPI_C_LONG_DOUBLE_COMPLEX};
  enum { kRealTypeCount = 7, kCount = 20000 };
  const MPI_Op operations[] = {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX};
  for (int type = 0; type < COUNT_ELEMENTS(types); ++type) {
    for (int operation = 0; operation < (type < kRealTypeCount ? 4 : 2); ++operation) {
      CHECK_CALL(MPI_Allreduce(input, output, kCount, types[type], operations[operation], MPI_COMM_WORLD));
    }
  }
  CHECK_CALL(MPI_Allreduce(input, output, kCount, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Allreduce(input, output, kCount, MPI_LONG_DOUBLE_INT, MPI_MINLOC, MPI_COMM_WORLD));
  CHECK_CALL(MPI_Reduce_local(input, output, kCount, MPI_2REAL, MPI_MAXLOC));
  MPI_Aint position = 0;
  CHECK_CALL(MPI_Pack_external("external32", input, kCount, MPI_LONG_DOUBLE, output, sizeof output, &position));
  position = 0;
  CHECK_CALL(MPI_Unpack_external("external32", input, sizeof input, &position, output, kCount, MPI_LONG_DOUBLE));
}

// Rounding upwards would change the first sum, and flushing to zero the second.
static void check_reduction_results(void) {
  double sums[] = {rank == 0 ? 1 : 0x1p-60, rank == 0 ? 0x1p-1074 : 0, DBL_MAX};
  const double expected_sums[] = {1, 0x1p-1074, INFINITY};
  CHECK_CALL(MPI_Allreduce(MPI_IN_PLACE, sums, 3, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD));
  require(have_same_bits(sums, expected_sums, sizeof sums), "sums are rounded to nearest and keep subnormal numbers");
  long double extended_sum = 1;
  const long double term = 0x1p-60L;
  const long double expected_extended_sum = 1 + 0x1p-60L;
  CHECK_CALL(MPI_Reduce_local(&term, &extended_sum, 1, MPI_LONG_DOUBLE, MPI_SUM));
  require(have_same_bits(&extended_sum, &expected_extended_sum, 10), "a sum of long doubles has 64 bits");
}

static void create_communicators(void) {
  int dimensions[] = {0, 0};
  const int periods[] = {1, 0};
  MPI_Comm communicators[3];
  CHECK_CALL(MPI_Dims_create(rank_count, 2, dimensions));
  MPI_Info info;
  CHECK_CALL(MPI_Info_create(&info));
  CHECK_CALL(MPI_Info_set(info, "libra_grid_extents", "700x300"));
  CHECK_CALL(MPI_Comm_set_info(MPI_COMM_WORLD, info));
  CHECK_CALL(MPI_Info_free(&info));
  CHECK_CALL(MPI_Cart_create(MPI_COMM_WORLD, 2, dimensions, periods, 1, &communicators[0]));
  CHECK_CALL(MPI_Neighbor_alltoall(input, 500, MPI_DOUBLE, output, 500, MPI_DOUBLE, communicators[0]));
  CHECK_CALL(MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &communicators[1]));
  CHECK_CALL(MPI_Comm_dup(MPI_COMM_WORLD, &communicators[2]));
  for (int index = 0; index < COUNT_ELEMENTS(communicators); ++index) CHECK_CALL(MPI_Comm_free(&communicators[index]));
}

static void run_user_operation(void* left, void* right, int* count, MPI_Datatype* type) {
  check_register_state("the call of a user operation");
  (void)left, (void)right, (void)count, (void)type;
}

static void handle_error(MPI_Comm* communicator, int* code, ...) {
  check_register_state("the call of an error handler");
  (void)communicator, (void)code;
  ++callback_count;
}

static void truncate_message(void) {
  MPI_Errhandler handler;
  CHECK_CALL(MPI_Comm_create_errhandler(handle_error, &handler));
  CHECK_CALL(MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler));
  CHECK_CALL(MPI_Sendrecv(input, 2000, MPI_DOUBLE, next, 2, output, 1000, MPI_DOUBLE, previous, 2, MPI_COMM_WORLD,
                          MPI_STATUS_IGNORE));
  require(callback_count == 1, "truncation calls the error handler");
  CHECK_CALL(MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL));
  CHECK_CALL(MPI_Errhandler_free(&handler));
}

static void communicate(void) {
  MPI_Op user_operation;
  MPI_Datatype strided_type;
  CHECK_CALL(MPI_Op_create(run_user_operation, 0, &user_operation));
  CHECK_CALL(MPI_Type_vector(300, 24, 32, MPI_DOUBLE, &strided_type));
  CHECK_CALL(MPI_Type_commit(&strided_type));
  for (int round = 0; round < kRoundCount; ++round) {
    const int counts[] = {1, 40, 500, 6400, 65536};
    exchange_messages(counts[round % COUNT_ELEMENTS(counts)], MPI_DOUBLE);
    exchange_messages(1, strided_type);
    run_collectives(counts[round % COUNT_ELEMENTS(counts)], user_operation);
  }
  exchange_messages(kMaxCount, MPI_DOUBLE);
  exchange_messages(400, strided_type);
  CHECK_CALL(MPI_Type_free(&strided_type));
  CHECK_CALL(MPI_Op_free(&user_operation));
}

static void fill_input(void) {
  uint64_t bits = rank;
  for (int index = 0; index < kMaxCount; ++index) {
    bits = bits * 6364136223846793005U + 1442695040888963407U;
    memcpy(&input[index], &bits, sizeof bits);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  set_register_state(arguments[1]);
  CHECK_CALL(MPI_Init(NULL, NULL));
  CHECK_CALL(MPI_Comm_rank(MPI_COMM_WORLD, &rank));
  CHECK_CALL(MPI_Comm_size(MPI_COMM_WORLD, &rank_count));
  next = (rank + 1) % rank_count;
  previous = (rank + rank_count - 1) % rank_count;
  fill_input();
  int64_t step = 0;
  int is_found = 0;
  CHECK_CALL(MPIX_Checkpoint_register("input", input, 1 << 20));
  CHECK_CALL(MPIX_Checkpoint_restore(&step, &is_found));
  communicate();
  match_in_reverse_order();
  reduce_every_kind_of_number();
  check_reduction_results();
  create_communicators();
  truncate_message();
  MPI_Request request;
  CHECK_CALL(MPIX_Checkpoint_save(step + 1));
  CHECK_CALL(MPIX_Checkpoint_isave(step + 2, &request));
  CHECK_CALL(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_CALL(MPI_Finalize());
  printf("found=%d\n", is_found);
  return 0;
}
