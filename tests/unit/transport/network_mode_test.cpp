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
      const NodeSegment segment = create_virtual_node(rank_count, node_index);
      const bool has_core_per_rank = rank_count <= core_count;
      EXPECT_EQ(should_use_direct_links(segment), has_core_per_rank);
      EXPECT_EQ(count_busy_processes(segment), has_core_per_rank ? rank_count : rank_count + 2);
    }
  }
}

}  // namespace
}  // namespace libra
