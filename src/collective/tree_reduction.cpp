#include "collective/tree_reduction.h"

#include "collective/tree_transfer.h"

namespace libra {

PartialResults SlotArray::merge(Call& call, Reducer& reducer) const {
  for (const MergeProgram::Step& step : program_->steps) {
    reducer.combine(get_slot(step.left_slot), get_slot(step.right_slot), vector_byte_count_);
  }
  const int result_count = static_cast<int>(program_->result_slots.size());
  if (result_count == 1) return {get_slot(program_->result_slots[0]), vector_byte_count_};
  std::byte* data = call.allocate(result_count * vector_byte_count_);
  for (int index = 0; index < result_count; ++index) {
    copy_bytes(get_slot(program_->result_slots[index]), data + index * vector_byte_count_, vector_byte_count_);
  }
  return {data, vector_byte_count_, result_count};
}

Routine reduce_through_tree(Call& call, Reducer& reducer, const Role& role, PartialResults& results,
                            PooledVector<SlotArray>* merged_levels) {
  Plan& plan = call.get_plan();
  const Hierarchy& hierarchy = plan.get_hierarchy();
  // Prefixes follow the rank order, whatever the operation.
  const bool is_order_independent = merged_levels == nullptr && reducer.is_order_independent();
  for (std::size_t index = role.first_level_index; index < role.levels.size(); ++index) {
    for (const int rank : hierarchy.get_destinations(role, index)) call.send(rank, results.get_buffer());
    const SlotArray slots(call, plan.get_merge_program(index, is_order_independent), results.vector_byte_count);
    hierarchy.visit_sources(
        role, index, [&](int subgroup, int rank) { call.receive(rank, slots.get_subgroup(subgroup).get_buffer()); });
    const int own_slot = slots.get_program().get_slots(role.levels[index].own_subgroup).begin;
    copy_bytes(results.data, slots.get_slot(own_slot), results.get_byte_count());
    co_await call.wait_for_all();
    results = slots.merge(call, reducer);
    if (merged_levels != nullptr) merged_levels->push_back(slots);
  }
  if (role.parent_rank) call.send(*role.parent_rank, results.get_buffer());
}

Routine allreduce_through_tree(Call& call, Reducer& reducer, Role role, PartialResults results, TypedBuffer output) {
  co_await reduce_through_tree(call, reducer, role, results);
  if (!role.parent_rank) call.unpack(results.data, output);
  co_await broadcast_through_tree(call, role, output);
}

}  // namespace libra
