#include "transport/network_mode.h"

#include "transport/node_segment.h"

namespace libra {
namespace {

// Exact if the nodes of this host have equally many ranks.
int estimate_host_rank_count(const NodeSegment& segment) {
  const std::int64_t local_rank_count = segment.get_local_rank_count();
  return static_cast<int>(segment.get_configuration().host_process_count * local_rank_count / (local_rank_count + 1));
}

}  // namespace

// An agent joins the packets of its ranks into few writes, which is worth more than its hop if the ranks share cores.
bool should_use_direct_links(const NodeSegment& segment) {
  const NodeConfiguration& node = segment.get_configuration();
  if (node.placement.get_node_count() == 1) return false;
  if (node.network_mode != NetworkMode::kAuto) return node.network_mode == NetworkMode::kDirect;
  return estimate_host_rank_count(segment) <= segment.get_usable_core_count();
}

int count_busy_processes(const NodeSegment& segment) {
  return should_use_direct_links(segment) ? estimate_host_rank_count(segment)
                                          : segment.get_configuration().host_process_count;
}

}  // namespace libra
