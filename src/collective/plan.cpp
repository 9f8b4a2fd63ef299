#include "collective/plan.h"

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {

Plan::Plan(std::span<const int> node_indices, int rank, bool is_oversubscribed)
    : order_(node_indices),
      hierarchy_(order_, rank, is_oversubscribed),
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
  return make_ref<Plan>(node_indices, communicator.get_rank(), segment.get_host_policy().protocol.is_oversubscribed);
}

}  // namespace libra
