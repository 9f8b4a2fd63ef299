#include "collective/node_exchange_setup.h"

#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

constexpr std::uint64_t kCallCountBeforeSetup = 8;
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

Ref<SharedStage> create_stage(const Call& call, std::size_t region_offset) {
  Ref<SharedStage> stage = make_ref<SharedStage>();
  if (region_offset == kNoRegion) return stage;
  const int member_count = call.get_hierarchy().get_node_positions().get_size();
  const bool has_stream = call.get_plan().is_single_node() && member_count <= NodeStream::kMaxMemberCount;
  const std::size_t exchange_size = NodeExchange::compute_memory_size(member_count);
  const SharedRegion& region =
      stage->region.emplace(call.get_communicator().get_engine().get_agent_connection().get_segment(), region_offset,
                            exchange_size + (has_stream ? NodeStream::compute_memory_size(member_count) : 0));
  stage->exchange.emplace(call, region.get_data());
  if (has_stream) stage->stream.emplace(call.get_communicator(), region.get_data() + exchange_size);
  return stage;
}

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
  return call.is_exclusive() && is_due(call.get_communicator(), kCallCountBeforeSetup);
}

bool needs_node_stream_setup(Communicator& communicator, const CallSignature& signature) {
  return is_due(communicator, is_synchronizing(signature) ? kCallCountBeforeSetup : kCallCountBeforeAnySetup) &&
         get_cached_plan(communicator).is_single_node();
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
  if (!call.has_failed()) call.get_communicator().get_collective_state() = create_stage(call, region_offset);
}

NodeExchange* find_node_exchange(const Call& call) {
  auto* stage = static_cast<SharedStage*>(call.get_communicator().get_collective_state().get());
  return call.is_exclusive() && stage != nullptr && stage->exchange ? &*stage->exchange : nullptr;
}

}  // namespace libra
