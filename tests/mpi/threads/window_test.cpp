#include <thread>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

// The first accesses of the threads race for the locks of MPI_Win_lock_all, and their long ones for the allowance.
TEST(WindowThreadsTest, ThreadsShareOneEpoch) {
  constexpr int kThreadCount = 4;
  constexpr int kStepCount = 5;
  constexpr int kCount = 100'000;
  std::vector<long> sums(kCount);
  const std::vector<long> ones(kCount, 1);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(sums.data(), kCount * sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  const auto run_steps = [&, target = get_next_rank()] {
    std::vector<long> previous_sums(kCount);
    for (int step = 0; step < kStepCount; ++step) {
      MPI_Get_accumulate(ones.data(), kCount, MPI_LONG, previous_sums.data(), kCount, MPI_LONG, target, 0, kCount,
                         MPI_LONG, MPI_SUM, window);
      step % 2 == 0 ? MPI_Win_flush(target, window) : MPI_Win_flush_all(window);
      EXPECT_GE(previous_sums.back(), step);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(run_steps);
  threads.clear();
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  EXPECT_TRUE(sums == std::vector<long>(kCount, long{kThreadCount} * kStepCount));
}

}  // namespace
}  // namespace libra::test
