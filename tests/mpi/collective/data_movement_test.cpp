// The block sizes lie on both sides of every threshold between algorithms.
#include <functional>

#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

constexpr std::array kBlockCounts = {0, 1, 32, 300, 5000};

// Empty, short and long blocks in one call. It is symmetric in the two ranks, as MPI_IN_PLACE requires.
int get_varying_count(int first_rank, int second_rank = 0) {
  constexpr std::array kCounts = {3, 0, 700, 17, 1, 6000, 256};
  return kCounts.at((first_rank + second_rank) % kCounts.size());
}

BlockLayout create_varying_layout(int block_count, int other_rank = 0) {
  std::vector<int> counts(block_count);
  for (int index = 0; index < block_count; ++index) counts[index] = get_varying_count(index, other_rank);
  return BlockLayout::create_reversed(counts);
}

// Block i holds the values that peer i sends to `destination`.
Buffer create_received_blocks(const BlockLayout& layout, int destination, int stride) {
  Buffer buffer(layout.total_count, stride);
  for (int peer = 0; peer < std::ssize(layout.counts); ++peer)
    buffer.write(layout.displacements[peer], create_values(peer, destination, layout.counts[peer]));
  return buffer;
}

// Block i holds the values that `source` sends to peer i.
Buffer create_sent_blocks(const BlockLayout& layout, int source, int stride) {
  Buffer buffer(layout.total_count, stride);
  for (int peer = 0; peer < std::ssize(layout.counts); ++peer)
    buffer.write(layout.displacements[peer], create_values(source, peer, layout.counts[peer]));
  return buffer;
}

// Makes the call, given sendbuf and recvbuf.
using Transfer = std::function<void(void* input, void* output)>;

class DataMovementTest : public CollectiveTest {
 protected:
  // For gather and allgather.
  void expect_gathered(const BlockLayout& layout, int count, bool is_destination, const Transfer& transfer) const {
    for (const bool allows_in_place : list_in_place_choices()) {
      const bool is_in_place = allows_in_place && is_destination;
      Buffer input(create_values(rank_, 0, count), stride_);
      Buffer output(layout.total_count, stride_);
      if (is_in_place) output.write(layout.displacements[rank_], create_values(rank_, 0, count));
      transfer(is_in_place ? MPI_IN_PLACE : input.get_base(), is_destination ? output.get_base() : nullptr);
      EXPECT_TRUE(!is_destination ? testing::AssertionSuccess()
                                  : output.matches(create_received_blocks(layout, 0, stride_)));
    }
  }

  void expect_scattered(const BlockLayout& layout, int count, int root, const Transfer& transfer) const {
    for (const bool allows_in_place : list_in_place_choices()) {
      const bool is_in_place = allows_in_place && is_root(root);
      Buffer input = create_sent_blocks(layout, 0, stride_);
      Buffer output(count, stride_);
      transfer(is_root(root) ? input.get_base() : nullptr, is_in_place ? MPI_IN_PLACE : output.get_base());
      EXPECT_TRUE(
          output.matches(is_leaf(root) && !is_in_place ? create_values(0, rank_, count) : Values(count, kUnwritten)));
    }
  }

  void expect_exchanged(const BlockLayout& layout, const Transfer& transfer) const {
    for (const bool is_in_place : list_in_place_choices()) {
      Buffer input = create_sent_blocks(layout, rank_, stride_);
      Buffer output = is_in_place ? input : Buffer(layout.total_count, stride_);
      transfer(is_in_place ? MPI_IN_PLACE : input.get_base(), output.get_base());
      EXPECT_TRUE(output.matches(create_received_blocks(layout, rank_, stride_)));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Cases, DataMovementTest, testing::ValuesIn(CollectiveTest::list_parameters(true)),
                         CollectiveTest::format_parameter);

TEST_P(DataMovementTest, Broadcast) {
  for (const int root : list_roots()) {
    for (const int count : {0, 1, 4096, 4097, 150'001}) {
      const Values values = create_values(0, 0, count);
      Buffer buffer(is_root(root) ? values : Values(count, kUnwritten), stride_);
      run_call(MPI_Bcast, MPI_Ibcast, MPI_Bcast_init, buffer.get_base(), count, type_, root);
      EXPECT_TRUE(buffer.matches(root == MPI_PROC_NULL ? Values(count, kUnwritten) : values));
    }
  }
}

TEST_P(DataMovementTest, BroadcastAcceptsDifferentDatatypesWithOneSignature) {
  for (const int count : {5, 20'000}) {
    const int root = list_roots().back();
    Buffer buffer = is_root(root) ? Buffer(create_values(0, 0, count), 1) : Buffer(count, stride_);
    run_call(MPI_Bcast, MPI_Ibcast, MPI_Bcast_init, buffer.get_base(), count, is_root(root) ? MPI_UINT64_T : type_,
             root);
    EXPECT_TRUE(root == MPI_PROC_NULL || buffer.matches(create_values(0, 0, count)));
  }
}

TEST_P(DataMovementTest, Gather) {
  for (const int root : list_roots()) {
    for (const int count : kBlockCounts) {
      expect_gathered(
          BlockLayout::create_uniform(peer_count_, count), count, is_root(root), [&](void* input, void* output) {
            run_call(MPI_Gather, MPI_Igather, MPI_Gather_init, input, count, type_, output, count, type_, root);
          });
    }
  }
}

TEST_P(DataMovementTest, Gatherv) {
  const BlockLayout layout = create_varying_layout(peer_count_);
  const int count = get_varying_count(rank_);
  for (const int root : list_roots()) {
    expect_gathered(layout, count, is_root(root), [&](void* input, void* output) {
      run_call(MPI_Gatherv, MPI_Igatherv, MPI_Gatherv_init, input, count, type_, output, layout.counts.data(),
               layout.displacements.data(), type_, root);
    });
  }
}

TEST_P(DataMovementTest, Scatter) {
  for (const int root : list_roots()) {
    for (const int count : kBlockCounts) {
      expect_scattered(BlockLayout::create_uniform(peer_count_, count), count, root, [&](void* input, void* output) {
        run_call(MPI_Scatter, MPI_Iscatter, MPI_Scatter_init, input, count, type_, output, count, type_, root);
      });
    }
  }
}

TEST_P(DataMovementTest, Scatterv) {
  const BlockLayout layout = create_varying_layout(peer_count_);
  const int count = get_varying_count(rank_);
  for (const int root : list_roots()) {
    expect_scattered(layout, count, root, [&](void* input, void* output) {
      run_call(MPI_Scatterv, MPI_Iscatterv, MPI_Scatterv_init, input, layout.counts.data(), layout.displacements.data(),
               type_, output, count, type_, root);
    });
  }
}

TEST_P(DataMovementTest, Allgather) {
  for (const int count : kBlockCounts) {
    expect_gathered(BlockLayout::create_uniform(peer_count_, count), count, true, [&](void* input, void* output) {
      run_call(MPI_Allgather, MPI_Iallgather, MPI_Allgather_init, input, count, type_, output, count, type_);
    });
  }
}

TEST_P(DataMovementTest, Allgatherv) {
  const BlockLayout layout = create_varying_layout(peer_count_);
  const int count = get_varying_count(rank_);
  expect_gathered(layout, count, true, [&](void* input, void* output) {
    run_call(MPI_Allgatherv, MPI_Iallgatherv, MPI_Allgatherv_init, input, count, type_, output, layout.counts.data(),
             layout.displacements.data(), type_);
  });
}

TEST_P(DataMovementTest, Alltoall) {
  for (const int count : kBlockCounts) {
    expect_exchanged(BlockLayout::create_uniform(peer_count_, count), [&](void* input, void* output) {
      run_call(MPI_Alltoall, MPI_Ialltoall, MPI_Alltoall_init, input, count, type_, output, count, type_);
    });
  }
}

// In place, a rank waits and frees its copies of blocks each time that they reach 4 MiB.
TEST(AlltoallTest, InPlaceWithLongBlocks) {
  const int count = 1'300'000 / get_size();
  const BlockLayout layout = BlockLayout::create_uniform(get_size(), count);
  Buffer buffer = create_sent_blocks(layout, get_rank(), 1);
  MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, buffer.get_base(), count, MPI_UINT64_T, MPI_COMM_WORLD);
  EXPECT_TRUE(buffer.matches(create_received_blocks(layout, get_rank(), 1)));
}

TEST_P(DataMovementTest, AlltoallvWithLargeCountArguments) {
  const BlockLayout layout = create_varying_layout(peer_count_, rank_);
  const std::vector<MPI_Count> counts(layout.counts.begin(), layout.counts.end());
  const std::vector<MPI_Aint> displacements(layout.displacements.begin(), layout.displacements.end());
  expect_exchanged(layout, [&](void* input, void* output) {
    run_call(MPI_Alltoallv_c, MPI_Ialltoallv_c, MPI_Alltoallv_init_c, input, counts.data(), displacements.data(), type_,
             output, counts.data(), displacements.data(), type_);
  });
}

TEST_P(DataMovementTest, Alltoallw) {
  const BlockLayout layout = create_varying_layout(peer_count_, rank_);
  const std::vector<MPI_Datatype> types(peer_count_, type_);
  std::vector<int> offsets = layout.displacements;
  for (int& offset : offsets) offset *= stride_ * static_cast<int>(sizeof(std::uint64_t));
  expect_exchanged(layout, [&](void* input, void* output) {
    run_call(MPI_Alltoallw, MPI_Ialltoallw, MPI_Alltoallw_init, input, layout.counts.data(), offsets.data(),
             types.data(), output, layout.counts.data(), offsets.data(), types.data());
  });
}

}  // namespace
}  // namespace libra::test
