#include "transport/network_mode.h"

#include "transport/node_segment.h"

namespace libra {

// An agent joins the packets of its ranks into few writes, which is worth more than its hop if the ranks share cores.
bool should_use_direct_links(const NodeSegment& segment) {
  if (segment.is_only_node_in_job()) return false;
  const NodeConfiguration& node = segment.get_configuration();
  if (node.network_mode != NetworkMode::kAuto) return node.network_mode == NetworkMode::kDirect;
  return node.host_rank_count <= segment.get_usable_core_count();
}

int count_busy_processes(const NodeSegment& segment) {
  const NodeConfiguration& node = segment.get_configuration();
  return should_use_direct_links(segment) ? node.host_rank_count : node.host_process_count;
}

}  // namespace libra
