#include "transport/network_mode.h"

#include <gtest/gtest.h>

#include "base/usable_cores.h"
#include "transport/node_segment.h"

namespace libra {
namespace {

// One of two virtual nodes, which have unequal rank counts if `rank_count` is odd.
NodeSegment create_virtual_node(int rank_count, int node_index) {
  return NodeSegment::create({.placement = Placement::create_even(rank_count, 2),
                              .node_index = node_index,
                              .host_process_count = rank_count + 2,
                              .host_rank_count = rank_count});
}

TEST(NetworkModeTest, NodesOfOneHostUseDirectLinksWithACorePerRank) {
  const int core_count = count_usable_cores();
  for (int rank_count = std::max(core_count - 1, 2); rank_count <= core_count + 2; ++rank_count) {
    for (const int node_index : {0, 1}) {
      SCOPED_TRACE(testing::Message() << rank_count << " ranks, node " << node_index);
      const HostPolicy policy = create_virtual_node(rank_count, node_index).get_host_policy();
      const bool has_core_per_rank = rank_count <= core_count;
      EXPECT_EQ(policy.protocol.uses_direct_links, has_core_per_rank);
      EXPECT_EQ(policy.waiting.busy_process_count, has_core_per_rank ? rank_count : rank_count + 2);
    }
  }
}

TEST(NetworkModeTest, AnotherHostChangesOnlyTheWaitPolicy) {
  const int rank_count = count_usable_cores() + 1;
  const NodeSegment segment = create_virtual_node(rank_count, 0);
  const std::uint32_t generation = segment.get_host_generation();
  EXPECT_TRUE(segment.get_host_policy().waiting.is_oversubscribed);
  segment.set_host_load({rank_count + 2, rank_count, 4 * rank_count});
  const HostPolicy policy = segment.get_host_policy();
  EXPECT_NE(segment.get_host_generation(), generation);
  EXPECT_FALSE(policy.waiting.is_oversubscribed);
  EXPECT_TRUE(policy.protocol.is_oversubscribed);
  EXPECT_FALSE(policy.protocol.uses_direct_links);
}

}  // namespace
}  // namespace libra
