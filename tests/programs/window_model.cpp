// Usage: window_model DIRECTORY. Keeps windows of every kind in the middle of epochs, and checks every value in every
// step, until DIRECTORY/finish exists. A step that was lost or repeated on one rank makes the job abort.
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr int kFieldCount = 20'000;
int rank = 0;
int rank_count = 0;
long step = 0;

int get_next_rank() { return (rank + 1) % rank_count; }
int get_previous_rank() { return (rank + rank_count - 1) % rank_count; }

void check_value(long value, long expected, const char* description) {
  if (value == expected) return;
  std::fprintf(stderr, "wrong value: rank %d, step %ld: %s is %ld, not %ld\n", rank, step, description, value,
               expected);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

struct Window {
  MPI_Win handle = MPI_WIN_NULL;
  long* elements = nullptr;
};

Window allocate_window(decltype(MPI_Win_allocate) allocate, MPI_Comm communicator, int count) {
  Window window;
  allocate(count * MPI_Aint{sizeof(long)}, sizeof(long), MPI_INFO_NULL, communicator,
           static_cast<void*>(&window.elements), &window.handle);
  std::fill_n(window.elements, count, 0);
  return window;
}

// The epoch spans the rest of the step.
void add_to_all_ranks(const Window& window) {
  static const std::vector<long> kOnes(kFieldCount, 1);
  for (int target = 0; target < rank_count; ++target)
    MPI_Accumulate(kOnes.data(), kFieldCount, MPI_LONG, target, 0, kFieldCount, MPI_LONG, MPI_SUM, window.handle);
}

void increment_under_lock(const Window& window) {
  const int target = static_cast<int>(step % rank_count);
  long value = 0;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window.handle);
  MPI_Get(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, window.handle);
  MPI_Win_flush(target, window.handle);
  ++value;
  MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, window.handle);
  MPI_Win_unlock(target, window.handle);
}

void pass_step_in_new_window(MPI_Group origins, MPI_Group targets) {
  Window window = allocate_window(MPI_Win_allocate, MPI_COMM_WORLD, 1);
  MPI_Win_post(origins, 0, window.handle);
  MPI_Win_start(targets, 0, window.handle);
  MPI_Put(&step, 1, MPI_LONG, get_next_rank(), 0, 1, MPI_LONG, window.handle);
  MPI_Win_complete(window.handle);
  MPI_Win_wait(window.handle);
  check_value(window.elements[0], step, "the new window");
  MPI_Win_free(&window.handle);
}

// Rank 0 of the node owns an element for each rank, which that rank increments with a store.
void increment_in_shared_memory(const Window& window, MPI_Comm node) {
  int node_rank = 0, node_size = 0, unit = 0;
  MPI_Aint size = 0;
  long* elements = nullptr;
  MPI_Comm_rank(node, &node_rank);
  MPI_Comm_size(node, &node_size);
  MPI_Win_shared_query(window.handle, 0, &size, &unit, static_cast<void*>(&elements));
  ++elements[node_rank];
  MPI_Win_sync(window.handle);
  MPI_Barrier(node);
  MPI_Win_sync(window.handle);
  check_value(elements[(node_rank + 1) % node_size], step + 1, "the shared element");
}

MPI_Group create_group(int member) {
  MPI_Group world = MPI_GROUP_NULL, group = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &member, &group);
  return group;
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const std::string finish_path = std::string(arguments[1]) + "/finish";
  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Group origins = create_group(get_previous_rank()), targets = create_group(get_next_rank());

  const Window sums = allocate_window(MPI_Win_allocate, MPI_COMM_WORLD, kFieldCount);
  const Window shared = allocate_window(MPI_Win_allocate_shared, node, rank_count);
  long counter = 0, dynamic_counter = 0;
  Window created{.elements = &counter}, dynamic{.elements = &dynamic_counter};
  MPI_Win_create(&counter, sizeof counter, sizeof counter, MPI_INFO_NULL, MPI_COMM_WORLD, &created.handle);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &dynamic.handle);
  MPI_Win_attach(dynamic.handle, &dynamic_counter, sizeof dynamic_counter);
  MPI_Aint address = 0;
  MPI_Get_address(&dynamic_counter, &address);
  MPI_Sendrecv_replace(&address, 1, MPI_AINT, get_previous_rank(), 0, get_next_rank(), 0, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE);
  MPI_Win_lock_all(0, shared.handle);
  MPI_Win_lock_all(0, dynamic.handle);

  for (int is_finished = 0; is_finished == 0; ++step) {
    const long one = 1;
    long previous = -1;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Win_fence(0, sums.handle);
    add_to_all_ranks(sums);
    MPI_Rget_accumulate(&one, 1, MPI_LONG, &previous, 1, MPI_LONG, get_next_rank(), address, 1, MPI_LONG, MPI_SUM,
                        dynamic.handle, &request);
    increment_under_lock(created);
    if (step % rank_count == rank) ::usleep(1000);  // The progress thread serves the others.
    increment_in_shared_memory(shared, node);
    if (step % 4 == 0) pass_step_in_new_window(origins, targets);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_fence(0, sums.handle);
    check_value(previous, step, "the dynamic counter");
    check_value(std::count(sums.elements, sums.elements + kFieldCount, (step + 1) * rank_count), kFieldCount,
                "the sums");
    check_value(counter, (step + rank_count - rank) / rank_count * rank_count, "the locked counter");
    is_finished = rank == 0 && ::access(finish_path.c_str(), F_OK) == 0 ? 1 : 0;
    MPI_Bcast(&is_finished, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }

  MPI_Win_unlock_all(shared.handle);
  MPI_Win_unlock_all(dynamic.handle);
  for (Window window : {sums, shared, created, dynamic}) MPI_Win_free(&window.handle);
  if (rank == 0) std::printf("finished %ld steps\n", step);
  MPI_Finalize();
}
