// Usage: uneven_work ROW_COUNT SWEEP_COUNT [WIDTH FACTOR [DRIFT_STEP_COUNT]]
//
// Each step sweeps ROW_COUNT rows of 2 KiB SWEEP_COUNT times, and ends with a reduction. A block of WIDTH ranks sweeps
// FACTOR times as often; it starts at rank WIDTH, and advances by WIDTH every DRIFT_STEP_COUNT steps. Rank 0 prints the
// Unix time after each step. The program ends once its working directory has a file named "finish".
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <vector>

#include "common/timing.h"

namespace {

constexpr std::size_t kRowLength = 256;

void sweep_cells(std::vector<double>& cells, long sweep_count) {
  for (long sweep = 0; sweep < sweep_count; ++sweep) {
    for (std::size_t index = 0; index + 2 < cells.size(); ++index)
      cells[index] = 0.5 * cells[index] + 0.25 * (cells[index + 1] + cells[index + 2]);
  }
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  int rank_count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const auto get_argument = [&](int index, long fallback) {
    return index < argc ? std::strtol(argv[index], nullptr, 10) : fallback;
  };
  const long width = get_argument(3, 1);
  const long drift_step_count = get_argument(5, 0);
  std::vector<double> cells(get_argument(1, 1) * kRowLength, 1);
  int should_finish = 0;
  for (long step = 0; should_finish == 0; ++step) {
    const long block = (1 + (drift_step_count > 0 ? step / drift_step_count : 0)) % (rank_count / width);
    sweep_cells(cells, get_argument(2, 1) * (rank / width == block ? get_argument(4, 1) : 1));
    should_finish = rank == 0 && ::access("finish", F_OK) == 0 ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, &should_finish, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank != 0) continue;
    std::printf("step=%ld time=%.4f\n", step, benchmarks::get_unix_time_s());
    std::fflush(stdout);
  }
  return MPI_Finalize();
}
