#include <gtest/gtest.h>

#include "collective/bruck_alltoall.h"
#include "collective/definition.h"
#include "unit/collective/placements.h"
#include "unit/p2p/local_node.h"

namespace libra {
namespace {

// What one node sends to other nodes.
struct NodeTraffic {
  std::int64_t message_count = 0;
  std::int64_t byte_count = 0;
  std::int64_t peer_count = 0;
};

// Requires that the units are the nodes.
NodeTraffic count_traffic(int rank_count, int ranks_per_node, std::int64_t block_byte_count) {
  const RankOrder order(place_in_blocks(rank_count, ranks_per_node));
  const AlltoallLayout layout(order, block_byte_count);
  const int node_count = order.get_node_count();
  EXPECT_EQ(layout.get_units().get_unit_count(), node_count);
  NodeTraffic traffic;
  for (std::int64_t offset = 0; offset < block_byte_count; offset += layout.get_slice_byte_count()) {
    traffic.peer_count = 0;
    for (int weight = 1; weight < node_count; weight *= layout.get_radix()) {
      for (int digit = 1; digit < layout.get_radix() && digit * weight < node_count; ++digit) {
        ++traffic.peer_count;
        for (int lane = 0; lane < layout.get_lane_count(); ++lane) {
          ++traffic.message_count;
          layout.visit_bundles(0, lane, weight, digit, [&](int /*distance*/, int block_count) {
            traffic.byte_count += block_count * layout.get_slice_byte_count();
          });
        }
      }
    }
  }
  return traffic;
}

TEST(AlltoallTrafficTest, DenseNodesSendLongMessagesInTwoStepsAtMost) {
  for (const int rank_count : {256, 32'768, 63'488, 131'072}) {
    for (const std::int64_t block_byte_count : {4, 136, 2048}) {
      const NodeTraffic traffic = count_traffic(rank_count, 128, block_byte_count);
      EXPECT_LE(traffic.byte_count, 2.1 * block_byte_count * 128 * rank_count) << rank_count << " " << block_byte_count;
      EXPECT_GE(traffic.byte_count / traffic.message_count, 8000) << rank_count << " " << block_byte_count;
    }
  }
}

TEST(AlltoallTrafficTest, NodesOfLargeJobsHaveFewPeers) {
  EXPECT_LE(count_traffic(4096, 8, 4).peer_count, 21);
  EXPECT_LE(count_traffic(131'072, 128, 4).peer_count, 62);
}

TEST(AlltoallTrafficTest, UnitsOfUnevenNodesHaveSimilarSizes) {
  std::vector<int> one_large_node(128, 0);
  for (int node = 1; node < 300; ++node) one_large_node.push_back(node);
  for (const std::vector<int>& nodes : {place_in_blocks(4097, 128), place_randomly(4096, 512, 1), one_large_node}) {
    const RankOrder order(nodes);
    const Partition units = Partition::create_balanced(order);
    EXPECT_LE(3 * units.find_max_unit_size() * units.get_unit_count(), 4 * order.get_size());
    EXPECT_GE(2 * units.find_min_unit_size(), order.get_max_node_size());
  }
}

std::byte compute_byte(int source, int destination, int index) {
  return static_cast<std::byte>((source * 7919 + destination * 104'729 + index * 31) % 251);
}

// The ranks share one real node, and follow the layout of `nodes` in place.
void expect_transposition(const std::vector<int>& nodes, int block_byte_count, const AlltoallSizes& sizes) {
  const RankOrder order(nodes);
  const int rank_count = order.get_size();
  LocalNode node(rank_count);
  std::vector<Bytes> buffers(rank_count);
  std::vector<Ref<Request>> calls;
  for (int rank = 0; rank < rank_count; ++rank) {
    for (int index = 0; index < rank_count * block_byte_count; ++index)
      buffers[rank].push_back(compute_byte(rank, index / block_byte_count, index % block_byte_count));
    const auto start = [&, blocks = BlockBuffer(wrap_bytes(buffers[rank].data(), block_byte_count))](Call& call) {
      return run_bruck_alltoall(call, AlltoallLayout(order, block_byte_count, sizes), blocks, blocks);
    };
    calls.push_back(start_collective(define_collective(*Communicator::create_world(node.get_engine(rank)), {}, start)));
  }
  for (int rank = 0; rank < rank_count; ++rank) {
    node.wait(*calls[rank]);
    ASSERT_FALSE(calls[rank]->get_completion().error);
    for (int index = 0; index < rank_count * block_byte_count; ++index)
      ASSERT_EQ(buffers[rank][index], compute_byte(index / block_byte_count, rank, index % block_byte_count)) << rank;
  }
}

TEST(AlltoallTest, EveryLayoutDeliversAllBlocks) {
  const std::vector<std::vector<int>> placements = {place_in_blocks(24, 12),  place_in_blocks(23, 6),
                                                    place_in_blocks(25, 6),   place_in_blocks(38, 3),
                                                    place_randomly(30, 5, 1), place_randomly(30, 14, 2)};
  for (const std::vector<int>& nodes : placements) {
    for (const std::int64_t max_row_bytes : {100, 1000}) {
      for (const std::int64_t array_bytes : {1, 400}) {
        for (const std::int64_t min_message_bytes : {1, 1000}) {
          SCOPED_TRACE(testing::PrintToString(std::tie(nodes, max_row_bytes, array_bytes, min_message_bytes)));
          expect_transposition(nodes, 5, {max_row_bytes, 0, array_bytes, array_bytes, min_message_bytes});
        }
      }
    }
  }
}

}  // namespace
}  // namespace libra
