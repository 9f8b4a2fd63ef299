#include "collective/broadcast.h"

#include <algorithm>

#include "collective/definition.h"
#include "collective/stream_transfers.h"
#include "collective/tree_transfer.h"

namespace libra {
namespace {

// Up to this size the latency of the hops outweighs the copies that a parent makes in the high-radix tree.
constexpr std::int64_t kMaxUnsegmentedBytes = 32 * kKiB;
constexpr std::int64_t kSegmentBytes = 64 * kKiB;
// Receives are posted this far ahead, so that a parent's send does not wait for a round trip.
constexpr std::int64_t kPostedSegmentCount = 16;

Routine broadcast_to_remote_group(Call& call, TypedBuffer buffer, int root) {
  if (root == kRoot) {
    call.send_to_peer(0, buffer);
    co_return;
  }
  if (call.get_rank() == 0) {
    call.receive_from_peer(root, buffer);
    co_await call.wait_for_all();
  }
  co_await broadcast_locally(call, buffer, 0);
}

Routine broadcast_unsegmented(Call& call, TypedBuffer buffer, int root) {
  const Role role = call.get_hierarchy().get_tree_role(root);
  co_await broadcast_through_tree(call, role, buffer);
}

struct Broadcast {
  RetainedBuffer buffer;
  int root;

  Routine create_routine(Call& call) const {
    if (call.get_collective().is_second_root()) call.fail(call.get_collective().create_second_root_error());
    const auto algorithm =
        call.get_communicator().is_intercommunicator() ? broadcast_to_remote_group : broadcast_locally;
    return algorithm(call, buffer, root);
  }

  bool advance_in_stream(StreamCall& call) const { return advance_broadcast(call, buffer, root); }
};

}  // namespace

Routine broadcast_in_segments(Call& call, BinaryTreeRole role, TypedBuffer buffer) {
  const std::int64_t byte_count = buffer.get_byte_count();
  const std::int64_t segment_count = (byte_count + kSegmentBytes - 1) / kSegmentBytes;
  const std::byte* data = role.parent_rank ? call.get_packed_space(buffer) : call.pack(buffer);
  const auto get_segment = [&](std::int64_t index) {
    return wrap_bytes(data + index * kSegmentBytes, std::min(kSegmentBytes, byte_count - index * kSegmentBytes));
  };
  // For each segment in flight, the number of transfers that had been posted with its receive.
  std::array<std::int64_t, kPostedSegmentCount> posted_counts{};
  for (std::int64_t index = 0, next_index = 0; index < segment_count; ++index) {
    for (; next_index < std::min(segment_count, index + kPostedSegmentCount); ++next_index) {
      if (role.parent_rank) call.receive(*role.parent_rank, get_segment(next_index));
      posted_counts[next_index % kPostedSegmentCount] = call.get_posted_count();
    }
    co_await call.wait_for_first(posted_counts[index % kPostedSegmentCount]);
    for (const int child_rank : role.get_children()) call.send(child_rank, get_segment(index));
  }
  if (role.parent_rank) call.unpack(data, buffer);
}

Routine broadcast_locally(Call& call, TypedBuffer buffer, int root) {
  if (buffer.get_byte_count() <= kMaxUnsegmentedBytes) return broadcast_unsegmented(call, buffer, root);
  return broadcast_in_segments(call, call.get_hierarchy().get_binary_tree_role(root), buffer);
}

Ref<Collective> create_broadcast(Communicator& communicator, const TypedBuffer& buffer, int root) {
  CallSignature signature{.kind = CollectiveKind::kBroadcast, .root = resolve_root(communicator, root)};
  if (root == kProcNull) return define_idle_collective(communicator, signature.kind);
  signature.byte_count = buffer.get_byte_count();
  return define_collective<Broadcast>(communicator, signature, select_unless_empty(signature, Method::kStream), buffer,
                                      root);
}

}  // namespace libra
