#include "collective/pairwise_exchange.h"

#include <algorithm>

#include "collective/call_digest.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// An exchange in place keeps copies of about this many bytes.
constexpr std::int64_t kMaxCopiedBytes = 4 * kMiB;

bool needs_message(const Call& call, const TypedBuffer& block) {
  return block.get_byte_count() > std::max<std::int64_t>(0, call.get_max_skipped_block_size());
}

void post_blocks(Call& call, int peer_rank, const TypedBuffer& input, const TypedBuffer& output) {
  const int world_rank = call.get_communicator().get_engine().get_rank();
  const int peer_world_rank = call.get_communicator().get_peer_world_rank(peer_rank);
  if (needs_message(call, output)) {
    call.receive_from_peer(peer_rank, output);
    record_block(call.get_kind(), call.get_id(), peer_world_rank, world_rank, -1);
  }
  if (needs_message(call, input)) {
    call.send_to_peer(peer_rank, input);
    record_block(call.get_kind(), call.get_id(), world_rank, peer_world_rank, 1);
  }
}

TypedBuffer create_copy(Call& call, const TypedBuffer& block) {
  const TypedBuffer copy = wrap_bytes(call.allocate(block.get_byte_count()), block.get_byte_count());
  copy_typed_buffer(block, copy);
  return copy;
}

}  // namespace

Routine exchange_pairwise(Call& call, std::function<TypedBuffer(int)> get_input, const BlockBuffer& output) {
  const Communicator& communicator = call.get_communicator();
  const int round_count = std::max(communicator.get_size(), communicator.get_peer_count());
  const std::size_t allocation_count = call.get_allocation_count();
  std::int64_t copied_byte_count = 0;
  for (int round = 0; round < round_count; ++round) {
    const int peer_rank = (round - call.get_rank() + round_count) % round_count;
    if (peer_rank >= communicator.get_peer_count()) continue;
    const TypedBuffer block = output.get_block(peer_rank);
    if (peer_rank == call.get_rank() && !communicator.is_intercommunicator()) {
      if (get_input && call.get_max_skipped_block_size() < 0) call.copy_block(peer_rank, get_input(peer_rank), block);
      continue;
    }
    post_blocks(call, peer_rank, get_input ? get_input(peer_rank) : create_copy(call, block), block);
    co_await call.wait_for_window();
    copied_byte_count += get_input ? 0 : block.get_byte_count();
    if (copied_byte_count < kMaxCopiedBytes) continue;
    co_await call.wait_for_all();
    call.release_allocations(allocation_count);
    copied_byte_count = 0;
  }
}

}  // namespace libra
