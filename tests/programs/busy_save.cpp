// busy_save CHECKPOINT_DIRECTORY BYTE_COUNT DELAY_S: sleeps, starts a save, and keeps its core busy until that is
// confirmed. Each rank prints when the directory first held BYTE_COUNT bytes, in seconds since the save began.
#include <mpix.h>

#include <chrono>
#include <filesystem>
#include <iostream>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace {

std::uintmax_t count_stored_bytes(const std::string& directory) {
  std::uintmax_t byte_count = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::uintmax_t size = entry->file_size(error);
    if (!error && entry->path().filename().string().starts_with("rank-")) byte_count += size;
  }
  return byte_count;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  std::vector<char> state(std::stoul(argv[2]), 1);
  MPIX_Checkpoint_register("state", state.data(), static_cast<MPI_Aint>(state.size()));
  std::this_thread::sleep_for(std::chrono::seconds(std::stoi(argv[3])));
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  MPI_Request request = MPI_REQUEST_NULL;
  MPIX_Checkpoint_isave(1, &request);
  std::optional<double> stored_time;
  for (int is_confirmed = 0; is_confirmed == 0;) {
    for (const double end_time = MPI_Wtime() + 0.02; MPI_Wtime() < end_time;) continue;
    MPI_Test(&request, &is_confirmed, MPI_STATUS_IGNORE);
    if (!stored_time && count_stored_bytes(argv[1]) >= state.size()) stored_time = MPI_Wtime();
  }
  std::cout << stored_time.value_or(MPI_Wtime()) - start_time << std::endl;
  return MPI_Finalize();
}
