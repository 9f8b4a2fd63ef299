// busy_holder CHECKPOINT_DIRECTORY BYTE_COUNT: saves once, with one rank per node. Rank 0 stays outside MPI while the
// others wait for it, and then until each of them has selected its holders.
#include <mpix.h>

#include <chrono>
#include <filesystem>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

// The sleeps stretch with the host's load, like the intervals between the agent's samples.
constexpr int kSleepCount = 80;
constexpr std::chrono::milliseconds kSleepDuration(100);

// Of the nodes that have sent a piece of a fragment.
int count_senders(const std::string& directory) {
  std::set<int> first_ranks;
  const std::string prefix = "fragment-";
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(prefix)) first_ranks.insert(std::stoi(name.substr(prefix.size())));
  }
  return static_cast<int>(first_ranks.size());
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0, rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  std::vector<char> state(std::stoul(argv[2]), 1);
  MPIX_Checkpoint_register("state", state.data(), static_cast<MPI_Aint>(state.size()));
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    for (int count = 0; count < kSleepCount; ++count) std::this_thread::sleep_for(kSleepDuration);
    for (int other = 1; other < rank_count; ++other) MPI_Send(nullptr, 0, MPI_BYTE, other, 0, MPI_COMM_WORLD);
    while (count_senders(argv[1]) < rank_count - 1) std::this_thread::sleep_for(kSleepDuration);
  } else {
    MPI_Recv(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPIX_Checkpoint_save(1);
  return MPI_Finalize();
}
