// Usage: long_blocks check|mismatch|repeat. Gathers and scatters blocks of the sizes that travel in bundles.
#include <mpi.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace {

// Forwarded, bundled and direct blocks, and those at the limits.
constexpr std::array kMixedCounts = {32768, 0, 513, 32769, 512, 20000, 32768, 7, 30000, 100000, 32768};

struct Layout {
  bool has_mixed_counts;
  bool has_gaps;
  int stride;  // between the root's elements
};

int get_rank(MPI_Comm communicator) {
  int rank = 0;
  MPI_Comm_rank(communicator, &rank);
  return rank;
}

int get_size(MPI_Comm communicator) {
  int size = 0;
  MPI_Comm_size(communicator, &size);
  return size;
}

void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: expected %s\n", get_rank(MPI_COMM_WORLD), description);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
}

std::vector<int> create_block(int rank, int count) {
  std::vector<int> block(count);
  for (int index = 0; index < count; ++index) block[index] = rank * 1'000'000 + index;
  return block;
}

void gather_and_scatter(MPI_Comm communicator, int root, const Layout& layout) {
  const int rank = get_rank(communicator);
  std::vector<int> counts;
  std::vector<int> offsets;
  int end = 0;
  for (int peer = 0; peer < get_size(communicator); ++peer) {
    counts.push_back(kMixedCounts[layout.has_mixed_counts ? peer % kMixedCounts.size() : 0]);
    offsets.push_back(end);
    end += counts.back() + (layout.has_gaps ? 3 : 0);
  }
  std::vector<int> all(rank == root ? end * layout.stride : 0, -1);
  std::vector<int> expected_all = all;
  for (int peer = 0; rank == root && peer < std::ssize(counts); ++peer) {
    int index = offsets[peer];
    for (const int value : create_block(peer, counts[peer])) expected_all[index++ * std::size_t(layout.stride)] = value;
  }
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_resized(MPI_INT, 0, layout.stride * MPI_Aint{sizeof(int)}, &type);
  MPI_Type_commit(&type);
  const std::vector<int> block = create_block(rank, counts[rank]);
  MPI_Gatherv(block.data(), counts[rank], MPI_INT, all.data(), counts.data(), offsets.data(), type, root, communicator);
  require(all == expected_all, "the gathered blocks, and unchanged gaps");
  std::vector<int> scattered(counts[rank]);
  MPI_Scatterv(all.data(), counts.data(), offsets.data(), type, scattered.data(), counts[rank], MPI_INT, root,
               communicator);
  require(scattered == block, "the scattered block");
  MPI_Type_free(&type);
}

void check_layouts() {
  const int size = get_size(MPI_COMM_WORLD);
  MPI_Comm shuffled = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, get_rank(MPI_COMM_WORLD) * 7 % size, &shuffled);
  for (const Layout layout : {Layout{false, false, 1}, {true, false, 1}, {false, true, 1}, {true, false, 2}}) {
    gather_and_scatter(MPI_COMM_WORLD, size - 2, layout);
    gather_and_scatter(shuffled, 0, layout);
  }
  MPI_Comm_free(&shuffled);
}

// The last rank's count is one too high in the gather, and one too low in the scatter.
void check_mismatches() {
  constexpr int kCount = 1000;
  const int rank = get_rank(MPI_COMM_WORLD);
  const int size = get_size(MPI_COMM_WORLD);
  const int excess = rank == size - 1 ? 1 : 0;
  const std::vector<int> counts(size, kCount);
  std::vector<int> offsets(size);
  for (int peer = 0; peer < size; ++peer) offsets[peer] = peer * kCount;
  std::vector<int> all(std::size_t(size) * kCount);
  std::vector<int> block(kCount + 1);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int code = MPI_Gatherv(block.data(), kCount + excess, MPI_INT, all.data(), counts.data(), offsets.data(), MPI_INT, 0,
                         MPI_COMM_WORLD);
  require((code != MPI_SUCCESS) == (rank == 0), "an error of MPI_Gatherv at the root alone");
  code = MPI_Scatterv(all.data(), counts.data(), offsets.data(), MPI_INT, block.data(), kCount - excess, MPI_INT, 0,
                      MPI_COMM_WORLD);
  require((code != MPI_SUCCESS) == (excess != 0), "an error of MPI_Scatterv at the last rank alone");
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  const std::string mode = argument_count > 1 ? arguments[1] : "";
  if (mode == "mismatch") check_mismatches();
  if (mode == "check") check_layouts();
  while (mode == "repeat") {
    gather_and_scatter(MPI_COMM_WORLD, 0, {false, false, 1});
    std::puts("gathered");
    std::fflush(stdout);
    ::usleep(200'000);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (get_rank(MPI_COMM_WORLD) == 0) std::printf("completed=%s\n", mode.c_str());
  MPI_Finalize();
}
