#include "agent/routing/host_segments.h"

#include <algorithm>

#include "base/usable_cores.h"

namespace libra {

HostSegments::HostSegments(const NodeConfiguration& configuration) : configuration_(configuration) {
  nodes_.push_back(NodeSegment::create(configuration));
}

// Restored ranks keep the heartbeat interval of the job that saved them.
void HostSegments::replace_nodes(std::vector<NodeSegment> nodes) {
  LIBRA_ASSERT(nodes.front().get_first_rank() == get_first_rank());
  nodes_ = std::move(nodes);
  configuration_.heartbeat_interval_ms = nodes_.front().get_configuration().heartbeat_interval_ms;
  const HostLoad load{configuration_.host_process_count + static_cast<int>(nodes_.size()) - 1,
                      configuration_.host_rank_count, count_usable_cores()};
  for (const NodeSegment& segment : nodes_) segment.set_host_load(load);
}

const NodeSegment& HostSegments::get_segment(int local_index) const {
  return *std::prev(std::ranges::upper_bound(nodes_, get_first_rank() + local_index, {}, &NodeSegment::get_first_rank));
}

RankStatus& HostSegments::get_rank_status(int local_index) const {
  return get_segment(local_index).get_rank_status(get_endpoint(local_index));
}

void HostSegments::notify_rank(int local_index) const {
  get_segment(local_index).notify_rank(get_endpoint(local_index));
}

void HostSegments::publish_failure(const Error& error, const std::vector<int>& failed_ranks) const {
  for (const NodeSegment& segment : nodes_) segment.publish_failure(error, failed_ranks);
}

void HostSegments::record_deadlock(int local_index, const std::string& text) const {
  get_segment(local_index).record_deadlock(get_endpoint(local_index), text);
}

void HostSegments::raise_error(int local_index) const {
  get_segment(local_index).raise_error(get_endpoint(local_index));
}

int HostSegments::get_endpoint(int local_index) const {
  return get_segment(local_index).get_local_index(get_first_rank() + local_index);
}

}  // namespace libra
