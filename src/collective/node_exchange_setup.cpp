#include "collective/node_exchange_setup.h"

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

constexpr std::uint64_t kCallCountBeforeSetup = 8;
static_assert(kCallCountBeforeSetup > 0, "a NodeStream takes an unwritten record for one of sequence number 0");
// The setup waits for all members, which some programs do not expect of a broadcast or a gather.
constexpr std::uint64_t kCallCountBeforeAnySetup = 256;
constexpr std::int64_t kMaxBufferedBytes = 32 * kKiB;
constexpr std::size_t kNoRegion = 0;

bool is_due(Communicator& communicator, std::uint64_t call_count) {
  return !communicator.get_collective_state() && !communicator.is_intercommunicator() &&
         communicator.get_collective_count() > call_count;
}

// Whether a program must expect that no member returns before all have made the call.
bool is_synchronizing(const CallSignature& signature) {
  using enum CollectiveKind;
  const CollectiveKind kind = signature.kind;
  if (signature.byte_count > kMaxBufferedBytes) return true;
  return kind == kBarrier || kind == kAllreduce || kind == kExactSum || kind == kAllgather || kind == kAlltoall ||
         kind == kReduceScatterBlock;
}

bool has_stream(const Call& call) {
  return call.get_plan().is_single_node() && call.get_size() <= NodeStream::kMaxMemberCount;
}

std::size_t compute_exchange_size(const Call& call) {
  return NodeExchange::compute_memory_size(call.get_hierarchy().get_node_positions().get_size());
}

// Returns whether this member has the region.
bool try_map_region(const Call& call, SharedStage& stage, std::size_t region_offset) {
  if (region_offset == kNoRegion) return false;
  const NodeSegment& segment = call.get_communicator().get_engine().get_agent_connection().get_segment();
  const std::size_t stream_size = has_stream(call) ? NodeStream::compute_memory_size(call.get_size()) : 0;
  return stage.region.emplace(segment, region_offset, compute_exchange_size(call) + stream_size).is_mapped();
}

void start_stage(const Call& call, SharedStage& stage) {
  std::byte* const memory = stage.region->get_data();
  stage.exchange.emplace(call, memory);
  if (has_stream(call)) stage.stream.emplace(call.get_communicator(), memory + compute_exchange_size(call));
}

// Passes the minimum of `value` up the node's tree, so that the root has that of all members.
Routine reduce_minimum(Call& call, const BinaryTreeRole& role, std::size_t& value) {
  for (const int rank : role.get_children()) {
    std::size_t child_value = 0;
    call.receive(rank, TypedBuffer::from_bytes(&child_value, sizeof child_value));
    co_await call.wait_for_all();
    value = std::min(value, child_value);
  }
  if (role.parent_rank) call.send(*role.parent_rank, TypedBuffer::from_bytes(&value, sizeof value));
  co_await call.wait_for_all();
}

Routine broadcast_value(Call& call, const BinaryTreeRole& role, std::size_t& value) {
  const TypedBuffer message = TypedBuffer::from_bytes(&value, sizeof value);
  if (role.parent_rank) call.receive(*role.parent_rank, message);
  co_await call.wait_for_all();
  for (const int rank : role.get_children()) call.send(rank, message);
  co_await call.wait_for_all();
}

std::size_t reserve_region(const Call& call) {
  const Engine& engine = call.get_communicator().get_engine();
  const NodeSegment& segment = engine.get_agent_connection().get_segment();
  const int member_count = call.get_hierarchy().get_node_positions().get_size();
  if (member_count == 1) return kNoRegion;
  return SharedRegion::try_reserve(segment, segment.get_local_index(engine.get_rank()), member_count)
      .value_or(kNoRegion);
}

}  // namespace

bool needs_node_exchange_setup(const Call& call) {
  return call.is_exclusive() && is_due(call.get_communicator(), kCallCountBeforeSetup);
}

bool needs_node_stream_setup(Communicator& communicator, const CallSignature& signature) {
  return is_due(communicator, is_synchronizing(signature) ? kCallCountBeforeSetup : kCallCountBeforeAnySetup) &&
         get_cached_plan(communicator).is_single_node();
}

Routine set_up_node_exchange(Call& call) {
  const BinaryTreeRole role = call.get_hierarchy().get_node_binary_tree_role();
  std::size_t region_offset = kNoRegion;
  // This pass only shows the root that all members are in the same call.
  co_await reduce_minimum(call, role, region_offset);
  if (!role.parent_rank && !call.has_failed()) region_offset = reserve_region(call);
  co_await broadcast_value(call, role, region_offset);
  if (call.has_failed()) co_return;
  const Ref<SharedStage> stage = make_ref<SharedStage>();
  if (!try_map_region(call, *stage, region_offset)) region_offset = kNoRegion;
  co_await reduce_minimum(call, role, region_offset);
  co_await broadcast_value(call, role, region_offset);
  region_offset != kNoRegion ? start_stage(call, *stage) : stage->region.reset();
  call.get_communicator().get_collective_state() = stage;
}

NodeExchange* find_node_exchange(const Call& call) {
  auto* stage = static_cast<SharedStage*>(call.get_communicator().get_collective_state().get());
  return call.is_exclusive() && stage != nullptr && stage->exchange ? &*stage->exchange : nullptr;
}

}  // namespace libra
