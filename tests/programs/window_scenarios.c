// Usage: window_scenarios SCENARIO. Waits in the calls of a window, for the tests of failures, deadlocks and memory.
#include <mpix.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { kWindowSize = 1 << 20, kLongWaitS = 5 };

static int rank, rank_count;
static MPI_Win window;
static char memory[kWindowSize], buffer[kWindowSize];

static MPI_Group create_group(int member) {
  MPI_Group world, group;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &member, &group);
  MPI_Group_free(&world);
  return group;
}

static void receive_from(int source) { MPI_Recv(NULL, 0, MPI_BYTE, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

static void announce(const char* text) {
  printf("%s\n", text);
  fflush(stdout);
}

// Ranks 0 and 1 lock the parts of ranks 1 and 3 in opposite orders, while the others keep running.
static void lock_in_opposite_orders(void) {
  if (rank < 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2 * rank + 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank < 2) MPI_Win_lock(rank == 0 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 3 - 2 * rank, 0, window);
  pause();
}

static void hold_lock_in_barrier(void) {
  if (rank == 0) MPI_Win_lock_all(0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == rank_count - 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
}

static void miss_post_and_complete(void) {
  if (rank == 0) MPI_Win_start(create_group(3), 0, window);
  if (rank == 3) MPI_Win_post(create_group(1), 0, window), MPI_Win_wait(window);
  if (rank == 1) receive_from(0);
  pause();
}

static void skip_fence(void) { rank == 0 ? receive_from(1) : (void)MPI_Win_fence(0, window); }

// Rank 1 waits for the part of rank 0, which waits for rank 1 and holds another lock. The holder that matters sleeps.
static void wait_for_running_holder(void) {
  if (rank == 3) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 3) sleep(kLongWaitS);
  if (rank == 1 || rank == 2) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) receive_from(1);
  MPI_Win_unlock(rank == 0 ? 1 : 0, window);
}

// The test stops rank 3, whose lock rank 0 shares and rank 1 then asks for.
static void wait_for_stopped_target(void) {
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 3, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    announce("ready");
    while (access("continue", F_OK) != 0) usleep(1000);
    MPI_Win_lock(MPI_LOCK_SHARED, 3, 0, window);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  }
  if (rank == 0) receive_from(1);
  if (rank < 2) MPI_Win_unlock(3, window);
}

// Every rank but the last blocks in another call until the test kills the last.
static void block_in_each_call(void) {
  const int last = rank_count - 1;
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == last) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, last, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  announce("ready");
  int code = MPI_SUCCESS;
  if (rank == last) pause();
  if (rank == 0 || rank == last - 1) code = MPI_Win_lock(MPI_LOCK_SHARED, last, 0, window);
  if (rank == 1) code = MPI_Win_fence(0, window);
  if (rank == 2) code = MPI_Win_start(create_group(last), 0, window);
  if (rank == 3) MPI_Win_post(create_group(last), 0, window), code = MPI_Win_wait(window);
  if (rank == 4 || rank == 5) MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  while (rank == 4 && code == MPI_SUCCESS) code = MPI_Win_sync(window);
  while (rank == 5 && code == MPI_SUCCESS) code = MPI_Get(buffer, 8, MPI_BYTE, last, 0, 8, MPI_BYTE, window);
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  printf("error: %s\n", text);
  MPI_Finalize();
  exit(0);
}

static long get_peak_memory_kib(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

// All other ranks write to rank 0 and read from it without a flush, while the test stops it for a time.
static void flood_one_target(void) {
  memset(memory, 0, sizeof memory);
  memset(buffer, 1, sizeof buffer);
  MPI_Win_fence(0, window);
  const long initial_kib = get_peak_memory_kib();
  if (rank == 1) announce("ready");
  while (rank > 0 && access("continue", F_OK) != 0) usleep(1000);
  for (int index = 0; rank > 0 && index < 100; ++index)
    MPI_Accumulate(buffer, kWindowSize, MPI_CHAR, 0, 0, kWindowSize, MPI_CHAR, MPI_REPLACE, window);
  for (int index = 0; rank > 0 && index < 300000; ++index)
    MPI_Fetch_and_op(NULL, &buffer[index], MPI_CHAR, 0, 0, MPI_NO_OP, window);
  MPI_Win_fence(0, window);
  printf("growth: %ld KiB\n", get_peak_memory_kib() - initial_kib);
  if (rank == 0) announce("flooded");
  while (access("finish", F_OK) != 0) usleep(1000);
}

// The save is valid after the fence, and not before it.
static void save_within_epoch(void) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPIX_Checkpoint_register("memory", memory, sizeof memory);
  MPI_Win_fence(0, window);
  MPI_Put(buffer, 8, MPI_BYTE, (rank + 1) % rank_count, 0, 8, MPI_BYTE, window);
  const int early_code = MPIX_Checkpoint_save(1);
  MPI_Win_fence(0, window);
  const int late_code = MPIX_Checkpoint_save(2);
  printf("saves: %d %d\n", early_code == MPI_SUCCESS, late_code == MPI_SUCCESS);
}

int main(int argument_count, char** arguments) {
  static const struct {
    const char* name;
    void (*run)(void);
  } kScenarios[] = {{"opposite_locks", lock_in_opposite_orders},
                    {"lock_in_barrier", hold_lock_in_barrier},
                    {"missing_post", miss_post_and_complete},
                    {"missing_fence", skip_fence},
                    {"running_holder", wait_for_running_holder},
                    {"stopped_target", wait_for_stopped_target},
                    {"blocked_calls", block_in_each_call},
                    {"flood", flood_one_target},
                    {"save", save_within_epoch}};
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_name(window, "field");
  for (size_t index = 0; index < sizeof kScenarios / sizeof kScenarios[0]; ++index) {
    if (strcmp(arguments[1], kScenarios[index].name) == 0) kScenarios[index].run();
  }
  MPI_Win_free(&window);
  return MPI_Finalize();
}
