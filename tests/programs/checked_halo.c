// Usage: checked_halo STOP_FILE. Exchanges halos on a ring, with a reduction per step and regular saves, until
// STOP_FILE exists. Every halo and the restored state are checked. An MPI error is printed and ends the rank.
#include <inttypes.h>
#include <mpix.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "support/error_description.h"

enum { kHaloLength = 2048, kSaveInterval = 50, kStepPauseUs = 2000, kMaxFailedRanks = 64 };

static int rank;
static int rank_count;
static int64_t halo_sum;  // of the first value of every halo that this rank has received

static void check_result(int code) {
  if (code == MPI_SUCCESS) return;
  const struct ErrorDescription error = describe_error_code(code);
  int failed_ranks[kMaxFailedRanks];
  int failed_count = 0;
  MPIX_Get_failed_ranks(kMaxFailedRanks, failed_ranks, &failed_count);
  printf("error: rank=%d aborted=%d failed=", rank, error.error_class == MPI_ERR_PROC_ABORTED);
  for (int index = 0; index < failed_count && index < kMaxFailedRanks; ++index) printf("%d,", failed_ranks[index]);
  printf(" text=%s\n", error.text);
  exit(3);
}

static void check_value(const char* name, int64_t actual, int64_t expected) {
  if (actual == expected) return;
  printf("wrong value: rank=%d %s=%" PRId64 " expected=%" PRId64 "\n", rank, name, actual, expected);
  MPI_Abort(MPI_COMM_WORLD, 4);
}

static int find_neighbor(int offset) { return (rank + offset + rank_count) % rank_count; }

static void exchange_halo(int64_t step, int offset) {
  int64_t outgoing[kHaloLength];
  int64_t incoming[kHaloLength];
  const int source = find_neighbor(-offset);
  for (int index = 0; index < kHaloLength; ++index) outgoing[index] = step + (int64_t)rank * (index + 1);
  check_result(MPI_Sendrecv(outgoing, kHaloLength, MPI_INT64_T, find_neighbor(offset), 0, incoming, kHaloLength,
                            MPI_INT64_T, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  for (int index = 0; index < kHaloLength; ++index) {
    check_value("halo", incoming[index], step + (int64_t)source * (index + 1));
  }
  halo_sum += incoming[0];
}

static int64_t restore_state(void) {
  int64_t step = 0;
  int is_found = 0;
  check_result(MPIX_Checkpoint_register("halo_sum", &halo_sum, sizeof halo_sum));
  check_result(MPIX_Checkpoint_restore(&step, &is_found));
  if (!is_found) step = 0;
  printf("started: rank=%d step=%" PRId64 "\n", rank, step);
  return step;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  int64_t step = restore_state();
  for (int is_stopping = 0; !is_stopping; usleep(kStepPauseUs)) {
    exchange_halo(++step, 1);
    exchange_halo(step, -1);
    check_value("halo_sum", halo_sum, step * (step + 1 + find_neighbor(1) + find_neighbor(-1)));
    is_stopping = access(arguments[1], F_OK) == 0;
    check_result(MPI_Allreduce(MPI_IN_PLACE, &is_stopping, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD));
    if (step % kSaveInterval != 0) continue;
    check_result(MPIX_Checkpoint_save(step));
    printf("saved: rank=%d step=%" PRId64 "\n", rank, step);
  }
  check_result(MPI_Finalize());
  printf("finished: rank=%d\n", rank);
  return 0;
}
