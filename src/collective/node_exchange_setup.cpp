#include "collective/node_exchange_setup.h"

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

constexpr std::uint64_t kCallCountBeforeSetup = 8;
constexpr std::size_t kNoRegion = 0;

// Exists once the members have agreed.
struct SetupResult : RefCounted {
  std::optional<NodeExchange> exchange;
};

std::size_t reserve_region(const Call& call) {
  const Engine& engine = call.get_communicator().get_engine();
  const NodeSegment& segment = engine.get_agent_connection().get_segment();
  const int member_count = call.get_hierarchy().get_node_positions().get_size();
  if (member_count == 1) return kNoRegion;
  return SharedRegion::try_reserve(segment, engine.get_rank() - segment.get_first_rank(), member_count)
      .value_or(kNoRegion);
}

}  // namespace

bool needs_node_exchange_setup(const Call& call) {
  Communicator& communicator = call.get_communicator();
  return call.is_exclusive() && !communicator.get_collective_state() && !communicator.is_intercommunicator() &&
         communicator.get_collective_count() > kCallCountBeforeSetup;
}

Routine set_up_node_exchange(Call& call) {
  const BinaryTreeRole role = call.get_hierarchy().get_node_binary_tree_role();
  for (const int rank : role.get_children()) call.receive(rank, wrap_bytes(nullptr, 0));
  co_await call.wait_for_all();
  std::size_t region_offset = role.parent_rank || call.has_failed() ? kNoRegion : reserve_region(call);
  const TypedBuffer message = TypedBuffer::from_bytes(&region_offset, sizeof region_offset);
  if (role.parent_rank) {
    call.send(*role.parent_rank, wrap_bytes(nullptr, 0));
    call.receive(*role.parent_rank, message);
    co_await call.wait_for_all();
  }
  for (const int rank : role.get_children()) call.send(rank, message);
  co_await call.wait_for_all();
  if (call.has_failed()) co_return;
  const Ref<SetupResult> result = make_ref<SetupResult>();
  if (region_offset != kNoRegion) result->exchange.emplace(call, region_offset);
  call.get_communicator().get_collective_state() = result;
}

NodeExchange* find_node_exchange(const Call& call) {
  auto* result = static_cast<SetupResult*>(call.get_communicator().get_collective_state().get());
  return call.is_exclusive() && result != nullptr && result->exchange ? &*result->exchange : nullptr;
}

}  // namespace libra
