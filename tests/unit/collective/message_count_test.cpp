// Counts the messages that the plans of all ranks prescribe.
#include <gtest/gtest.h>

#include <bit>
#include <functional>

#include "collective/hierarchy.h"
#include "collective/slice_plan.h"
#include "unit/collective/placements.h"

namespace libra {
namespace {

using Send = std::function<void(int destination_rank)>;
using ListSends = std::function<void(const Hierarchy&, const Send&)>;

void list_children(const Hierarchy& hierarchy, const Role& role, const Send& send) {
  for (std::size_t level = 0; level < role.led_level_count; ++level) {
    hierarchy.visit_sources(role, level, [&](int /*subgroup*/, int rank) { send(rank); });
  }
}

struct Job {
  const char* name;
  std::vector<int> nodes;
};

void PrintTo(const Job& job, std::ostream* stream) { *stream << job.name; }

class MessageCountTest : public testing::TestWithParam<Job> {
 protected:
  // Expects that no rank sends, and no node sends to other nodes, more than `factor` * log2(ranks) messages.
  // Returns the number of all messages.
  int expect_logarithmic_counts(int factor, const ListSends& list_sends) const {
    std::vector<int> node_counts(rank_count_);
    int total_count = 0;
    const int limit = factor * (std::bit_width(nodes_.size()) - 1);
    for (int rank = 0; rank < rank_count_; ++rank) {
      int count = 0;
      list_sends(Hierarchy(order_, rank, /*is_oversubscribed=*/false), [&](int destination) {
        ++count;
        if (nodes_[destination] != nodes_[rank]) ++node_counts[nodes_[rank]];
      });
      EXPECT_LE(count, limit) << "rank " << rank;
      total_count += count;
    }
    EXPECT_LE(std::ranges::max(node_counts), limit);
    return total_count;
  }

  const std::vector<int>& nodes_ = GetParam().nodes;
  const int rank_count_ = static_cast<int>(nodes_.size());
  const RankOrder order_{nodes_};
};

TEST_P(MessageCountTest, ShortBroadcast) {
  for (const int root : {0, 2345}) {
    const int total_count = expect_logarithmic_counts(3, [&](const Hierarchy& hierarchy, const Send& send) {
      list_children(hierarchy, hierarchy.get_tree_role(root), send);
    });
    EXPECT_EQ(total_count, rank_count_ - 1);
  }
}

TEST_P(MessageCountTest, SegmentOfLongBroadcast) {
  const int total_count = expect_logarithmic_counts(1, [](const Hierarchy& hierarchy, const Send& send) {
    const BinaryTreeRole role = hierarchy.get_binary_tree_role(2345);
    for (const int rank : role.get_children()) send(rank);
  });
  EXPECT_EQ(total_count, rank_count_ - 1);
}

TEST_P(MessageCountTest, ShortReduce) {
  const int total_count = expect_logarithmic_counts(1, [](const Hierarchy& hierarchy, const Send& send) {
    if (const std::optional<int> parent_rank = hierarchy.get_tree_role(2345).parent_rank) send(*parent_rank);
  });
  EXPECT_EQ(total_count, rank_count_ - 1);
}

TEST_P(MessageCountTest, BarrierAndShortAllreduce) {
  expect_logarithmic_counts(3, [](const Hierarchy& hierarchy, const Send& send) {
    const Role role = hierarchy.get_exchange_role();
    for (std::size_t level = 0; level < role.levels.size(); ++level) {
      for (const int rank : hierarchy.get_destinations(role, level)) send(rank);
    }
    if (role.parent_rank) send(*role.parent_rank);
    list_children(hierarchy, role, send);
  });
}

// Each piece is one message in the reduction and one in the opposite direction in the allgather. Planning takes
// O(ranks) time per rank, so it samples the first node, whose ranks own slices at every level, and the last.
TEST_P(MessageCountTest, RoundOfLongAllreduce) {
  for (const int node : {0, order_.get_node_count() - 1}) {
    const Interval positions = order_.get_node_positions(node);
    int off_node_count = 0;
    for (int position = positions.begin; position < positions.end; ++position) {
      std::size_t count = 0;
      for (const SliceLevel& level : create_slice_plan(order_, position).levels) {
        count += level.pieces.size();
        off_node_count += std::ranges::count_if(level.pieces, [&](const SlicePiece& piece) {
          return nodes_[piece.source_rank] != nodes_[piece.destination_rank];
        });
      }
      EXPECT_LE(count, 2 * kMaxSliceCount) << "position " << position;
    }
    EXPECT_LE(off_node_count, 5 * kMaxSliceCount) << "node " << node;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Jobs, MessageCountTest,
    testing::Values(Job{"EightPerNode", place_in_blocks(4096, 8)}, Job{"OneExtraNode", place_in_blocks(4097, 8)},
                    Job{"OnePerNode", place_in_blocks(4096, 1)}, Job{"FourPerNode", place_in_blocks(4096, 4)},
                    Job{"LargeNodes", place_in_blocks(4096, 128)}, Job{"Random", place_randomly(4096, 512, 1)}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace libra
