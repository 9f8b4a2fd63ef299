#include "collective/node_exchange.h"

#include <algorithm>

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

// The combiner wakes the first member of each group, and that member wakes the others.
constexpr int kWakeGroupSize = 16;

const AgentConnection& get_connection(const Call& call) {
  return call.get_communicator().get_engine().get_agent_connection();
}

}  // namespace

NodeExchange::NodeExchange(const Call& call, std::byte* memory)
    : segment_(get_connection(call).get_segment()),
      status_(get_connection(call).get_status()),
      positions_(call.get_hierarchy().get_node_positions()),
      own_member_(call.get_hierarchy().get_position() - positions_.begin),
      counts_arrivals_(call.get_plan().is_oversubscribed()),
      combiner_(select_combiner(call.get_plan())),
      header_(*reinterpret_cast<Header*>(memory)),
      slots_(reinterpret_cast<Slot*>(&header_ + 1)),
      block_counter_(
          reinterpret_cast<Counter*>(slots_ + std::ptrdiff_t{2} * positions_.get_size())[own_member_ / kBlockSize]) {
  for (int position = positions_.begin; position < positions_.end; ++position) {
    const int world_rank = call.get_communicator().get_group().get_world_rank(call.get_order().get_rank(position));
    endpoints_.push_back(world_rank - segment_.get_first_rank());
  }
  const int first_member = own_member_ / kBlockSize * kBlockSize;
  block_operands_ = list_operands({first_member, std::min(first_member + kBlockSize, get_member_count())}, 1);
  node_operands_ = list_operands({0, get_member_count()}, combiner_ == Combiner::kLastArrival ? kBlockSize : 1);
}

NodeExchange::Operands NodeExchange::list_operands(Interval members, int stride) const {
  Operands operands;
  for (int member = members.begin; member < members.end; member += stride) {
    operands.members.push_back(member);
    operands.level.bounds.push_back(positions_.begin + member);
  }
  operands.level.bounds.push_back(positions_.begin + members.end);
  return operands;
}

NodeExchange::Combiner NodeExchange::select_combiner(const Plan& plan) {
  return plan.is_single_node() && plan.is_oversubscribed() ? Combiner::kLastArrival : Combiner::kLeader;
}

bool NodeExchange::arrive(Call& call, const std::byte* data, std::int64_t byte_count) {
  // The deadlock detector must see that this rank has acted, although it sends no packet.
  status_.activity_count.store(status_.activity_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  ++step_;
  Slot& slot = get_slot(own_member_);
  slot.call_id = call.get_id();
  copy_bytes(data, slot.data, byte_count);
  slot.step.store(step_, std::memory_order_release);
  is_combiner_ = combiner_ == Combiner::kLeader && own_member_ == 0;
  if (combiner_ == Combiner::kLeader) {
    if (!counts_arrivals_ || count_arrival()) wake_members(0, 1);
    return false;
  }
  if (++block_counter_.arrival_count != step_ * block_operands_.members.size()) return false;
  check_operands(call, block_operands_);
  return true;
}

void NodeExchange::complete_block(const Call& call, const std::byte* data, std::int64_t byte_count) {
  Slot& slot = get_slot(block_operands_.members.front());
  if (call.has_failed()) slot.call_id = ~call.get_id();
  copy_bytes(data, slot.data, byte_count);
  is_combiner_ = count_arrival();
}

bool NodeExchange::is_met() const {
  if (!is_combiner_) return header_.result.step.load(std::memory_order_acquire) == step_;
  if (counts_arrivals_) return header_.arrival_count.load() == step_ * node_operands_.members.size();
  // Without an early exit the cache misses overlap.
  bool have_all_arrived = true;
  for (int member = 0; member < get_member_count(); ++member) have_all_arrived &= has_arrived(member);
  return have_all_arrived;
}

void NodeExchange::collect_missing_ranks(std::vector<int>& world_ranks) const {
  if (is_met()) return;
  for (int member = 0; member < get_member_count(); ++member) {
    if (!has_arrived(member)) world_ranks.push_back(get_world_rank(member));
  }
  if (world_ranks.empty() && combiner_ == Combiner::kLeader && !is_combiner_) world_ranks.push_back(get_world_rank(0));
}

bool NodeExchange::check_operands(Call& call, const Operands& operands) const {
  for (const int member : operands.members) {
    if (get_slot(member).call_id == call.get_id()) continue;
    call.fail_with_different_call(get_world_rank(member));
    return false;
  }
  return true;
}

void NodeExchange::check_calls(Call& call) const {
  if (!is_combiner_ && header_.result.call_id == call.get_id()) return;
  if (check_operands(call, node_operands_) && !is_combiner_) call.fail_with_different_call(get_world_rank(0));
}

void NodeExchange::finish(const Call& call, const TypedBuffer& result) {
  if (is_combiner_) {
    header_.result.call_id = call.has_failed() ? ~call.get_id() : call.get_id();
    result.pack(0, MutableByteView(header_.result.data, result.get_byte_count()));
    header_.result.step.store(step_);
    wake_members(0, get_member_count(), kWakeGroupSize);
  } else {
    call.unpack(header_.result.data, result);
  }
  const int first_member = own_member_ / kWakeGroupSize * kWakeGroupSize;
  if (is_combiner_ || own_member_ == first_member)
    wake_members(first_member + 1, std::min(first_member + kWakeGroupSize, get_member_count()));
}

void NodeExchange::wake_members(int begin, int end, int stride) const {
  for (int member = begin; member < end; member += stride) {
    segment_.wake_endpoint(endpoints_[member]);
  }
}

}  // namespace libra
