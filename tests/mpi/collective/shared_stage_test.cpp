// The reuse of shared memory by consecutive calls and by consecutive communicators.
#include <chrono>
#include <thread>

#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

void expect_maximum(MPI_Comm communicator, int seed, int count) {
  Buffer buffer(create_values(get_rank(communicator), seed, count), 1);
  MPI_Allreduce(MPI_IN_PLACE, buffer.get_base(), count, MPI_UINT64_T, MPI_MAX, communicator);
  EXPECT_TRUE(buffer.matches(create_values(get_size(communicator) - 1, seed, count)));
}

TEST(SharedStageTest, ConsecutiveCallsDoNotOverwriteEachOther) {
  constexpr std::array kCounts = {1, 5000, 30, 31, 0, 40'000, 1};
  for (int step = 0; step < 120; ++step) {
    const int count = kCounts.at(step % kCounts.size());
    if (step % 3 == 0) {
      Buffer buffer(create_values(get_rank(), step, count), 1);
      MPI_Bcast(buffer.get_base(), count, MPI_UINT64_T, step % get_size(), MPI_COMM_WORLD);
      EXPECT_TRUE(buffer.matches(create_values(step % get_size(), step, count)));
    } else {
      expect_maximum(MPI_COMM_WORLD, step, count);
    }
  }
}

TEST(SharedStageTest, LateRankFindsTheOthersAsleep) {
  enable_shared_memory_stage(MPI_COMM_WORLD);
  for (const int late_rank : {0, get_size() / 2, get_size() - 1}) {
    if (get_rank() == late_rank) std::this_thread::sleep_for(std::chrono::milliseconds(30));
    expect_maximum(MPI_COMM_WORLD, late_rank, 1);
  }
}

// A leader has 8 regions, so the later communicators use messages, and the second generation reuses regions.
TEST(SharedStageTest, CommunicatorsOutnumberTheRegions) {
  for (int generation = 0; generation < 2; ++generation) {
    std::array<MPI_Comm, 10> communicators{};
    for (MPI_Comm& communicator : communicators) {
      MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
      enable_shared_memory_stage(communicator);
    }
    for (int index = 0; index < std::ssize(communicators); ++index) {
      for (const int count : {1, 1000}) expect_maximum(communicators.at(index), generation * 100 + index, count);
    }
    for (MPI_Comm& communicator : communicators) MPI_Comm_free(&communicator);
  }
}

}  // namespace
}  // namespace libra::test
