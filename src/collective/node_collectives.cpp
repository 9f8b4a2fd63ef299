#include "collective/node_collectives.h"

#include "collective/tree_reduction.h"
#include "collective/tree_transfer.h"

namespace libra {
namespace {

PartialResults merge_contributions(Call& call, const NodeExchange& exchange, NodeExchange::Operands& operands,
                                   Reducer& reducer) {
  const std::int64_t byte_count = reducer.get_byte_count();
  if (byte_count == 0) return {};
  // Between nodes the choice must match that of the other leaders; on a single node both programs cost the same.
  const bool is_order_independent = !call.get_plan().is_single_node() && reducer.is_order_independent();
  const SlotArray slots(call, operands.programs.get_program(call.get_order(), operands.level, is_order_independent),
                        byte_count);
  for (int index = 0; index < std::ssize(operands.members); ++index) {
    copy_bytes(exchange.get_contribution(operands.members[index]), slots.get_slot(index), byte_count);
  }
  return slots.merge(call, reducer);
}

}  // namespace

Routine allreduce_in_slots(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                           TypedBuffer output) {
  if (exchange.arrive(call, input, reducer.get_byte_count())) {
    const PartialResults block = merge_contributions(call, exchange, exchange.get_block_operands(), reducer);
    exchange.complete_block(call, block.data, reducer.get_byte_count());
  }
  co_await call.wait_until(exchange);
  exchange.check_calls(call);
  if (exchange.is_combiner()) {
    PartialResults results = merge_contributions(call, exchange, exchange.get_node_operands(), reducer);
    if (call.get_plan().is_single_node()) {
      call.unpack(results.data, output);
    } else {
      const Role role = call.get_hierarchy().get_node_leader_role(reducer.is_replicable());
      co_await allreduce_through_tree(call, reducer, role, results, output);
    }
  }
  exchange.finish(call, output);
}

}  // namespace libra
