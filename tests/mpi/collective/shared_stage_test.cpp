// The reuse of shared memory by consecutive calls and by consecutive communicators.
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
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

// The root of the broadcasts and the leaves of the gathers run ahead until their records or rings are full.
TEST(SharedStageTest, WritersWaitForALateReader) {
  enable_shared_memory_stage(MPI_COMM_WORLD);
  const int late_rank = get_size() - 1;
  for (const int count : {1, 300, 5000}) {
    if (get_rank() == late_rank) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    for (int step = 0; step < 150; ++step) {
      Buffer buffer(create_values(get_rank(), step, count), 1);
      MPI_Bcast(buffer.get_base(), count, MPI_UINT64_T, 0, MPI_COMM_WORLD);
      EXPECT_TRUE(buffer.matches(create_values(0, step, count)));
    }
    if (get_rank() == late_rank) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    for (int step = 0; step < 150; ++step) {
      Buffer input(create_values(get_rank(), step, count), 1);
      Buffer output(count, 1);
      MPI_Reduce(input.get_base(), output.get_base(), count, MPI_UINT64_T, MPI_MAX, late_rank, MPI_COMM_WORLD);
      EXPECT_TRUE(get_rank() != late_rank || output.matches(create_values(late_rank, step, count)));
    }
  }
}

void compute_maximum_with_delay_on_rank_1(void* input, void* inout, int* count, MPI_Datatype* type) {
  if (get_rank() == 1) std::this_thread::sleep_for(std::chrono::milliseconds(2));
  int element_size = 0;
  MPI_Type_size(*type, &element_size);
  const std::size_t word_count = *count * (element_size / sizeof(std::uint64_t));
  const auto* left = static_cast<const std::uint64_t*>(input);
  auto* right = static_cast<std::uint64_t*>(inout);
  for (std::size_t index = 0; index < word_count; ++index) right[index] = std::max(left[index], right[index]);
}

// In its last round, rank 1 reads a relay buffer in the ring of a rank that has already started the gathers. With an
// odd member count, that buffer would be its own.
TEST(SharedStageTest, RelayBufferIsNotReusedBeforeItsLastRead) {
  constexpr int kMemberCount = 4;
  if (get_size() < kMemberCount) GTEST_SKIP() << "needs " << kMemberCount << " ranks";
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, get_rank() < kMemberCount ? 0 : MPI_UNDEFINED, 0, &communicator);
  if (communicator == MPI_COMM_NULL) return;
  enable_shared_memory_stage(communicator);
  constexpr int kSliceCount = 512;
  const int count = kSliceCount * kMemberCount;
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(compute_maximum_with_delay_on_rank_1, 0, &operation);
  for (int step = 0; step < 3; ++step) {
    Buffer input(create_values(get_rank(), step, count), 1);
    Buffer output(count, 1);
    MPI_Reduce(input.get_base(), output.get_base(), count, MPI_UINT64_T, operation, 1, communicator);
    EXPECT_TRUE(get_rank() != 1 || output.matches(create_values(kMemberCount - 1, step, count)));
    Buffer block(Values(kSliceCount, UINT64_MAX), 1);
    for (int index = 0; index < 20; ++index) {
      MPI_Gather(block.get_base(), kSliceCount, MPI_UINT64_T, output.get_base(), kSliceCount, MPI_UINT64_T, 1,
                 communicator);
    }
  }
  MPI_Op_free(&operation);
  MPI_Comm_free(&communicator);
}

// With one element more than ranks, a slice has two elements and about half of the ranks have none.
TEST(SharedStageTest, RelayPassesEmptySlices) {
  enable_shared_memory_stage(MPI_COMM_WORLD);
  constexpr int kWordsPerElement = 256;
  const int count = get_size() + 1;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(kWordsPerElement, MPI_UINT64_T, &type);
  MPI_Type_commit(&type);
  MPI_Op operation = MPI_OP_NULL;
  MPI_Op_create(compute_maximum_with_delay_on_rank_1, 0, &operation);
  Buffer buffer(create_values(get_rank(), 0, count * kWordsPerElement), 1);
  MPI_Allreduce(MPI_IN_PLACE, buffer.get_base(), count, type, operation, MPI_COMM_WORLD);
  EXPECT_TRUE(buffer.matches(create_values(get_size() - 1, 0, count * kWordsPerElement)));
  MPI_Op_free(&operation);
  MPI_Type_free(&type);
}

TEST(SharedStageTest, NonblockingCallsCompleteInAnyOrderAroundABlockingOne) {
  enable_shared_memory_stage(MPI_COMM_WORLD);
  const auto get_count = [](int index) { return index % 10 == 0 ? 40'000 : index % 7; };
  std::vector<Buffer> buffers;
  std::array<MPI_Request, 100> requests{};
  buffers.reserve(requests.size());
  for (int index = 0; index < std::ssize(requests); ++index) {
    void* base = buffers.emplace_back(create_values(get_rank(), index, get_count(index)), 1).get_base();
    MPI_Iallreduce(MPI_IN_PLACE, base, get_count(index), MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD, &requests.at(index));
    if (index == 50) expect_maximum(MPI_COMM_WORLD, index, 100);
  }
  for (int index = std::ssize(requests); index-- > 0;) {
    MPI_Wait(&requests.at(index), MPI_STATUS_IGNORE);
    EXPECT_TRUE(buffers[index].matches(create_values(get_size() - 1, index, get_count(index))));
  }
}

// Rank 0 is always the last to arrive, so it never waits in a call.
TEST(SharedStageTest, OtherRequestsProgressDuringCallsThatNeverWait) {
  enable_shared_memory_stage(MPI_COMM_WORLD);
  constexpr int kCount = 300'000;
  Buffer buffer(create_values(get_rank(), 0, kCount), 1);
  MPI_Request request = MPI_REQUEST_NULL;
  if (get_rank() == 0) MPI_Issend(buffer.get_base(), kCount, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD, &request);
  if (get_rank() == 1) MPI_Irecv(buffer.get_base(), kCount, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, &request);
  for (int is_received = 0; is_received == 0;) {
    if (get_rank() == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (get_rank() == 1) MPI_Test(&request, &is_received, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &is_received, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_TRUE(get_rank() != 1 || buffer.matches(create_values(0, 0, kCount)));
}

// The limit is below the size of any region on a single node.
TEST(SharedStageTest, MemberWithoutAddressSpaceLeavesAllWithMessages) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the allocators of sanitizers map memory at any time";
#endif
  for (int generation = 0; generation < 3; ++generation) {
    MPI_Comm communicator = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Barrier(communicator);
    rlimit original_limit{};
    ::getrlimit(RLIMIT_AS, &original_limit);
    rlim_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count;
    const rlimit limit{page_count * ::getpagesize() + (1 << 20), original_limit.rlim_max};
    if (get_rank() == generation % get_size()) ::setrlimit(RLIMIT_AS, &limit);
    enable_shared_memory_stage(communicator);
    ::setrlimit(RLIMIT_AS, &original_limit);
    for (const int count : {1, 1000}) expect_maximum(communicator, generation, count);
    MPI_Comm_free(&communicator);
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
