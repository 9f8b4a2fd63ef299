// Compares the stall of MPIX_Checkpoint_isave with a memory copy of the state. Each time is that of the slowest rank.
// Usage: mpiexec -n N --checkpoint-dir D checkpoint_benchmark [BYTE_COUNT]
#include <mpix.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kDefaultByteCount = 105'000'000;
constexpr int kSaveCount = 5;

template <typename Operation>
double measure_milliseconds(const Operation& operation) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  operation();
  double seconds = MPI_Wtime() - start_time;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return 1000 * seconds;
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::vector<char> state(argument_count > 1 ? std::stoul(arguments[1]) : kDefaultByteCount);
  const std::vector<char> source(state.size(), 1);
  const double register_ms =
      measure_milliseconds([&] { MPIX_Checkpoint_register("state", state.data(), std::ssize(state)); });
  for (std::int64_t step = 1; step <= kSaveCount; ++step) {
    MPI_Request request = MPI_REQUEST_NULL;
    const double copy_ms = measure_milliseconds([&] { std::copy(source.begin(), source.end(), state.begin()); });
    const double stall_ms = measure_milliseconds([&] { MPIX_Checkpoint_isave(step, &request); });
    const double wait_ms = measure_milliseconds([&] { MPI_Wait(&request, MPI_STATUS_IGNORE); });
    if (rank == 0) std::printf("copy_ms=%.1f isave_ms=%.1f wait_ms=%.1f\n", copy_ms, stall_ms, wait_ms);
  }
  std::int64_t step = 0;
  int found = 0;
  const double restore_ms = measure_milliseconds([&] { MPIX_Checkpoint_restore(&step, &found); });
  if (rank == 0) std::printf("register_ms=%.1f restore_ms=%.1f\n", register_ms, restore_ms);
  MPI_Finalize();
}
