#pragma once

#include <optional>

#include "collective/hierarchy.h"
#include "collective/reduction_tree.h"
#include "collective/slice_plan.h"
#include "communicator/communicator.h"

namespace libra {

// What one rank precomputes for the collectives of a communicator's local group. It needs no communication.
class Plan : public RefCounted {
 public:
  Plan(std::span<const int> node_indices, int rank, bool is_oversubscribed);

  const RankOrder& get_order() const { return order_; }
  const Hierarchy& get_hierarchy() const { return hierarchy_; }
  bool is_single_node() const { return order_.get_node_count() == 1; }
  // It may differ between nodes, so only a communicator on a single node may select an algorithm by it.
  bool is_oversubscribed() const { return is_oversubscribed_; }

  // These are computed on first use: most ranks never reach the upper levels.
  const MergeProgram& get_merge_program(std::size_t level_index, bool is_order_independent) {
    return merge_programs_[level_index].get_program(order_, hierarchy_.get_level(level_index), is_order_independent);
  }
  std::span<const int> get_leaves_for_halving() {
    if (leaves_for_halving_.empty()) leaves_for_halving_ = list_leaves_for_halving(order_.get_size());
    return leaves_for_halving_;
  }
  // Only on a single node.
  const ArrivalProgram& get_arrival_program() {
    if (!arrival_program_) arrival_program_ = create_arrival_program(order_.get_size(), hierarchy_.get_position());
    return *arrival_program_;
  }
  SlicePlan& get_slice_plan();
  int get_max_partial_result_count();

 private:
  RankOrder order_;
  Hierarchy hierarchy_;
  bool is_oversubscribed_;
  std::vector<MergeProgramCache> merge_programs_;
  std::vector<int> leaves_for_halving_;
  std::optional<ArrivalProgram> arrival_program_;
  std::optional<SlicePlan> slice_plan_;
  std::optional<int> max_partial_result_count_;
};

// O(ranks) time.
Ref<Plan> create_plan(const Communicator& communicator);

inline Plan& get_cached_plan(Communicator& communicator) {
  Ref<RefCounted>& cache = communicator.get_collective_cache();
  if (!cache) cache = create_plan(communicator);
  return static_cast<Plan&>(*cache);
}

}  // namespace libra
