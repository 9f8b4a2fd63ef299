#include "collective/plan.h"

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

// A send over loopback keeps the sender's core until it has arrived, so the time of an exchange is its number of sends
// (journal/rank-sockets.md). The result is the same on all nodes.
bool should_exchange_pairwise(const NodeSegment& segment) {
  const NodeConfiguration& node = segment.get_configuration();
  const int node_count = node.placement.get_node_count();
  return !segment.has_other_hosts() && node.network_mode != NetworkMode::kAgent &&
         node_count == node.placement.get_rank_count() && node_count <= Hierarchy::kRadix * Hierarchy::kRadix;
}

}  // namespace

Plan::Plan(std::span<const int> node_indices, int rank, bool is_oversubscribed, bool is_pairwise)
    : order_(node_indices),
      hierarchy_(order_, rank, is_oversubscribed, is_pairwise),
      is_oversubscribed_(is_oversubscribed),
      merge_programs_(hierarchy_.get_level_count()) {}

SlicePlan& Plan::get_slice_plan() {
  if (!slice_plan_) slice_plan_ = create_slice_plan(order_, hierarchy_.get_position());
  return *slice_plan_;
}

int Plan::get_max_partial_result_count() {
  if (!max_partial_result_count_) max_partial_result_count_ = count_max_partial_results(order_);
  return *max_partial_result_count_;
}

Ref<Plan> create_plan(const Communicator& communicator) {
  const Engine& engine = communicator.get_engine();
  const Placement& placement = engine.get_placement();
  std::vector<int> node_indices = communicator.get_group().list_world_ranks();
  for (int& entry : node_indices) entry = placement.get_node_index(entry);
  const NodeSegment& segment = engine.get_agent_connection().get_segment();
  return make_ref<Plan>(node_indices, communicator.get_rank(), segment.is_oversubscribed(),
                        should_exchange_pairwise(segment));
}

}  // namespace libra
