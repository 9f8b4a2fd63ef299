// Gather and scatter. Short blocks pass through the tree, so the root handles O(radix * levels) messages. Long blocks
// bypass it, since forwarding would add copies and not relieve the root; see long_blocks.h. In the v
// forms only one end knows a block's size, so the sizes pass through the tree first, in the direction of the data.
// On an intercommunicator all blocks go directly.
#include <algorithm>

#include "collective/definition.h"
#include "collective/long_blocks.h"
#include "collective/stream_transfers.h"
#include "collective/tree_transfer.h"

namespace libra {
namespace {

struct RootedArguments {
  std::optional<RetainedBuffer> own_block;  // Empty for MPI_IN_PLACE and at the root of an intercommunicator.
  BlockBuffer root_blocks;
  int root = 0;
  bool is_gather = false;

  Routine create_routine(Call& call) const;

  bool advance_in_stream(StreamCall& call) const {
    const TypedBuffer* block = own_block ? &*own_block : nullptr;
    if (is_gather) return advance_gather(call, block, root_blocks, root);
    return advance_short_scatter(call, root_blocks, block, root);
  }

  bool has_long_blocks(const Communicator& communicator) const {
    if (is_gather || root_blocks.is_uniform()) return false;
    if (is_root(communicator, root)) return has_long_block(root_blocks, communicator);
    return own_block->get_byte_count() > compute_max_short_block_size(communicator.get_size());
  }

  bool needs_peer(const Communicator& communicator, int rank) const {
    if (is_root(communicator, root)) return is_gather && root_blocks.get_byte_count(rank) > 0;
    return !is_gather && rank == root && own_block->get_byte_count() > 0;
  }
};

void post_direct_transfer(Call& call, bool is_send, int peer_rank, const TypedBuffer& block) {
  if (is_send) return call.send_to_peer(peer_rank, block);
  call.receive_from_peer(peer_rank, block);
}

// `is_direct(rank)` selects the blocks. A rank other than the root is asked only about its own.
template <typename IsDirect>
Routine transfer_directly(Call& call, const RootedArguments& arguments, IsDirect is_direct) {
  if (!is_root(call.get_communicator(), arguments.root)) {
    if (is_direct(call.get_rank()))
      post_direct_transfer(call, arguments.is_gather, arguments.root, *arguments.own_block);
    co_return;
  }
  int count = 0;
  for (int rank = 0; rank < call.get_communicator().get_peer_count(); ++rank) {
    if (!is_direct(rank)) continue;
    post_direct_transfer(call, !arguments.is_gather, rank, arguments.root_blocks.get_block(rank));
    // In batches, so that the control packets share writes.
    if (++count % (kRootWindowSize / 2) == 0) co_await call.wait_for_window(kRootWindowSize / 2);
  }
}

// One gather or scatter on an intracommunicator.
class RootedTransfer {
 public:
  RootedTransfer(Call& call, const RootedArguments& arguments)
      : call_(call),
        arguments_(arguments),
        order_(call.get_order()),
        role_(call.get_hierarchy().get_tree_role(arguments.root)) {}

  Routine run() {
    list_known_sizes();
    const bool is_uniform = arguments_.root_blocks.is_uniform();
    if (!is_uniform) co_await share_sizes();
    if (!is_uniform || get_size(call_.get_rank()) <= kMaxForwardedBytes) co_await forward_short_blocks();
    if (is_at_root() && arguments_.own_block) copy_block(arguments_.root, *arguments_.own_block);
    const std::span<const std::int64_t> sizes(sizes_, role_.subtree.get_size());
    if (std::ranges::max(sizes) <= kMaxForwardedBytes) co_return;
    const RootedBlocks blocks{arguments_.own_block ? &*arguments_.own_block : nullptr,
                              arguments_.root_blocks,
                              arguments_.root,
                              arguments_.is_gather,
                              sizes,
                              role_.subtree.begin};
    co_await transfer_long_blocks(call_, blocks);
  }

 private:
  bool is_at_root() const { return !role_.parent_rank; }
  std::int64_t& get_size(int rank) const { return sizes_[order_.get_position(rank) - role_.subtree.begin]; }
  bool is_forwarded(int rank) const { return rank != arguments_.root && get_size(rank) <= kMaxForwardedBytes; }

  void list_known_sizes() {
    const int count = role_.subtree.get_size();
    sizes_ = reinterpret_cast<std::int64_t*>(call_.allocate(count * sizeof(std::int64_t)));
    if (is_at_root()) {
      for (int rank = 0; rank < count; ++rank) get_size(rank) = arguments_.root_blocks.get_byte_count(rank);
    } else {
      std::fill_n(sizes_, count, arguments_.own_block->get_byte_count());
    }
  }

  Routine share_sizes() {
    PackedBlocks sizes(role_.subtree, [](int /*position*/) { return sizeof(std::int64_t); });
    sizes.set_data(reinterpret_cast<std::byte*>(sizes_));
    co_await transfer_through_tree(sizes);
  }

  Routine forward_short_blocks() {
    PackedBlocks blocks(role_.subtree, [&](int position) {
      const int rank = order_.get_rank(position);
      return is_forwarded(rank) ? get_size(rank) : 0;
    });
    blocks.allocate_data(call_);
    copy_forwarded_blocks(blocks, /*is_input=*/true);
    co_await transfer_through_tree(blocks);
    copy_forwarded_blocks(blocks, /*is_input=*/false);
  }

  Routine transfer_through_tree(const PackedBlocks& blocks) {
    return arguments_.is_gather ? gather_through_tree(call_, role_, blocks)
                                : scatter_through_tree(call_, role_, blocks);
  }

  // Copies between `blocks` and this rank's input buffer, or its output buffer.
  void copy_forwarded_blocks(const PackedBlocks& blocks, bool is_input) {
    const bool is_root_buffer = is_input != arguments_.is_gather;
    if (is_root_buffer != is_at_root()) return;
    const Interval ranks = is_at_root() ? role_.subtree : Interval{call_.get_rank(), call_.get_rank() + 1};
    for (int rank = ranks.begin; rank < ranks.end; ++rank) {
      if (is_forwarded(rank)) copy_block(rank, blocks.get_block(order_.get_position(rank)));
    }
  }

  // Copies in the direction of the operation between the program's block for `rank` and `other`, which at the root
  // stands for that rank's own block, and elsewhere for the root's.
  void copy_block(int rank, const TypedBuffer& other) {
    const TypedBuffer own_block = is_at_root() ? other : *arguments_.own_block;
    const TypedBuffer root_block = is_at_root() ? arguments_.root_blocks.get_block(rank) : other;
    if (arguments_.is_gather) return call_.copy_block(rank, own_block, root_block);
    call_.copy_block(arguments_.root, root_block, own_block);
  }

  Call& call_;
  const RootedArguments& arguments_;
  const RankOrder& order_;
  const Role role_;
  std::int64_t* sizes_ = nullptr;  // The bytes that are sent for each position of the subtree.
};

Routine run_rooted_transfer(Call& call, const RootedArguments& arguments) {
  if (call.get_communicator().is_intercommunicator()) {
    const auto is_direct = [](int /*rank*/) { return true; };
    co_await transfer_directly(call, arguments, is_direct);
  } else if (const std::int64_t max_skipped_size = call.get_max_skipped_block_size(); max_skipped_size >= 0) {
    const auto is_direct = [&](int rank) {
      if (call.get_rank() != arguments.root) return true;
      return rank != arguments.root && arguments.root_blocks.get_byte_count(rank) > max_skipped_size;
    };
    co_await transfer_directly(call, arguments, is_direct);
  } else {
    RootedTransfer transfer(call, arguments);
    co_await transfer.run();
  }
}

Routine RootedArguments::create_routine(Call& call) const { return run_rooted_transfer(call, *this); }

Method select_method(const CallSignature& signature, const Communicator& communicator,
                     const std::optional<TypedBuffer>& own_block) {
  if (signature.byte_count == 0 && (!own_block || own_block->get_byte_count() == 0)) return Method::kEmpty;
  if (signature.kind == CollectiveKind::kGather || signature.kind == CollectiveKind::kGatherv) return Method::kStream;
  const std::int64_t max_short_size = compute_max_short_block_size(communicator.get_size());
  if (signature.kind == CollectiveKind::kScatter)
    return signature.byte_count <= max_short_size ? Method::kStream : Method::kMessages;
  // After the stream the root sends each remaining block directly, which is slower for those that the tree would take.
  return max_short_size >= kMaxForwardedBytes ? Method::kStreamThenMessages : Method::kMessages;
}

Ref<Collective> create_rooted_transfer(CollectiveKind plain_kind, Communicator& communicator,
                                       const std::optional<TypedBuffer>& own_block, BlockBuffer root_blocks, int root) {
  CallSignature signature{.kind = root_blocks.select_kind(plain_kind), .root = resolve_root(communicator, root)};
  if (root == kProcNull) return define_idle_collective(communicator, signature.kind);
  if (root_blocks.is_uniform()) {
    signature.byte_count = is_root(communicator, root) ? root_blocks.get_byte_count(0) : own_block->get_byte_count();
  }
  return define_collective<RootedArguments>(communicator, signature, select_method(signature, communicator, own_block),
                                            root == kRoot ? std::nullopt : own_block, std::move(root_blocks), root,
                                            plain_kind == CollectiveKind::kGather);
}

}  // namespace

Ref<Collective> create_gather(Communicator& communicator, const std::optional<TypedBuffer>& input, BlockBuffer output,
                              int root) {
  return create_rooted_transfer(CollectiveKind::kGather, communicator, input, std::move(output), root);
}

Ref<Collective> create_scatter(Communicator& communicator, BlockBuffer input, const std::optional<TypedBuffer>& output,
                               int root) {
  return create_rooted_transfer(CollectiveKind::kScatter, communicator, output, std::move(input), root);
}

}  // namespace libra
