#include "collective/long_blocks.h"

#include <algorithm>
#include <array>

namespace libra {
namespace {

constexpr std::int64_t kMaxBundledBlockSize = 128 * kKiB;
constexpr std::int64_t kMaxBundleSize = 512 * kKiB;
// A node's first rank holds one batch of bundles. The root holds two, unless the program's blocks are adjacent.
constexpr std::int64_t kMaxBatchSize = 4 * kMiB;
// This many nodes take turns, since one connection rarely fills the root's link.
constexpr int kConcurrentNodeCount = 16;

// What the root exchanges with one rank in one message: that rank's block, or the bundled blocks among `positions`.
struct Message {
  int peer_rank = 0;
  Interval positions;
  std::int64_t bundle_size = 0;  // 0 for a direct block
  int turn = 0;                  // its index among the messages of its node
  std::byte* packed_data = nullptr;
};

class LongBlockTransfer {
 public:
  LongBlockTransfer(Call& call, const RootedBlocks& blocks)
      : call_(call), blocks_(blocks), order_(call.get_order()), root_position_(order_.get_position(blocks.root)) {}

  // Two batches are in flight. Posting in batches also lets the control packets share writes.
  Routine run_root() {
    PooledVector<Message> messages = list_all_messages();
    std::array<std::byte*, 2> buffers{};
    std::span<Message> previous_batch;
    for (std::span<Message> remaining(messages); !remaining.empty() || !previous_batch.empty();) {
      const std::int64_t previous_posted_count = call_.get_posted_count();
      const std::span<Message> batch = remaining.first(post_root_batch(remaining, buffers[0]));
      co_await call_.wait_for_first(previous_posted_count);
      for (const Message& message : previous_batch) {
        if (blocks_.is_gather && message.packed_data != nullptr) copy_root_blocks(message);
      }
      remaining = remaining.subspan(batch.size());
      previous_batch = batch;
      std::swap(buffers[0], buffers[1]);
    }
  }

  Routine run_member() {
    const Interval node = call_.get_hierarchy().get_node_positions();
    const int position = call_.get_hierarchy().get_position();
    if (is_bundled(node, position)) {
      if (position != node.begin) post_transfer(blocks_.is_gather, order_.get_rank(node.begin), *blocks_.own_block);
    } else if (get_size(position) > kMaxForwardedBytes) {
      post_transfer(blocks_.is_gather, blocks_.root, *blocks_.own_block);
    }
    if (position != node.begin || node.contains(root_position_)) co_return;
    PooledVector<Message> bundles;
    append_messages(node, bundles);
    std::erase_if(bundles, [](const Message& message) { return message.bundle_size == 0; });
    for (std::span<Message> remaining(bundles); !remaining.empty();) {
      std::size_t count = 0;
      std::int64_t size = 0;
      while (count < remaining.size() && size + remaining[count].bundle_size <= kMaxBatchSize)
        size += remaining[count++].bundle_size;
      co_await relay_batch(remaining.first(count), size);
      remaining = remaining.subspan(count);
    }
  }

 private:
  std::int64_t get_size(int position) const { return blocks_.sizes[position - blocks_.first_position]; }
  TypedBuffer get_root_block(int position) const { return blocks_.root_blocks.get_block(order_.get_rank(position)); }

  static bool has_bundled_size(std::int64_t size) { return size > kMaxForwardedBytes && size <= kMaxBundledBlockSize; }
  bool is_bundled(Interval node, int position) const {
    return has_bundled_size(get_size(position)) && node.get_size() > 1 && !node.contains(root_position_);
  }

  void post_transfer(bool is_send, int rank, const TypedBuffer& buffer) {
    is_send ? call_.send(rank, buffer) : call_.receive(rank, buffer);
  }

  // The direct block of the node's first rank precedes its bundles.
  void append_messages(Interval node, PooledVector<Message>& messages) const {
    int turn = 0;
    std::optional<std::size_t> bundle_index;
    for (int position = node.begin; position < node.end; ++position) {
      const std::int64_t size = get_size(position);
      if (size <= kMaxForwardedBytes || position == root_position_) continue;
      if (!is_bundled(node, position)) {
        messages.push_back({order_.get_rank(position), {position, position + 1}, 0, turn++});
      } else if (bundle_index && messages[*bundle_index].bundle_size + size <= kMaxBundleSize) {
        messages[*bundle_index].positions.end = position + 1;
        messages[*bundle_index].bundle_size += size;
      } else {
        bundle_index = messages.size();
        messages.push_back({order_.get_rank(node.begin), {position, position + 1}, size, turn++});
      }
    }
  }

  PooledVector<Message> list_all_messages() const {
    PooledVector<Message> messages;
    for (int first_node = 0; first_node < order_.get_node_count(); first_node += kConcurrentNodeCount) {
      const auto first_index = std::ssize(messages);
      for (int node = first_node; node < std::min(first_node + kConcurrentNodeCount, order_.get_node_count()); ++node)
        append_messages(order_.get_node_positions(node), messages);
      std::sort(messages.begin() + first_index, messages.end(), [](const Message& left, const Message& right) {
        return std::pair(left.turn, left.positions.begin) < std::pair(right.turn, right.positions.begin);
      });
    }
    return messages;
  }

  // Calls `visit(position, its bytes in the bundle)`.
  template <typename Visit>
  void visit_packed_blocks(const Message& bundle, Visit visit) const {
    std::byte* data = bundle.packed_data;
    for (int position = bundle.positions.begin; position < bundle.positions.end; ++position) {
      const std::int64_t size = get_size(position);
      if (has_bundled_size(size)) visit(position, wrap_bytes(std::exchange(data, data + size), size));
    }
  }

  // Returns the bundle's bytes in the root's buffer, or null if they are not adjacent there or have other sizes.
  std::byte* find_adjacent_blocks(const Message& bundle) const {
    std::byte* const data = get_root_block(bundle.positions.begin).get_contiguous_data();
    std::int64_t offset = 0;
    for (int position = bundle.positions.begin; data != nullptr && position < bundle.positions.end; ++position) {
      if (!has_bundled_size(get_size(position))) continue;
      const TypedBuffer block = get_root_block(position);
      if (block.get_contiguous_data() != data + offset || block.get_byte_count() != get_size(position)) return nullptr;
      offset += get_size(position);
    }
    return data;
  }

  void copy_root_blocks(const Message& bundle) {
    visit_packed_blocks(bundle, [&](int position, const TypedBuffer& packed) {
      const TypedBuffer block = get_root_block(position);
      blocks_.is_gather ? call_.copy_block(order_.get_rank(position), packed, block)
                        : call_.copy_block(blocks_.root, block, packed);
    });
  }

  // Returns the number of messages that it has posted. `buffer` is allocated on its first use.
  std::size_t post_root_batch(std::span<Message> messages, std::byte*& buffer) {
    std::size_t count = 0;
    for (std::int64_t packed_size = 0; count < std::min<std::size_t>(messages.size(), kRootWindowSize / 2); ++count) {
      Message& message = messages[count];
      if (message.bundle_size == 0) {
        post_transfer(!blocks_.is_gather, message.peer_rank, get_root_block(message.positions.begin));
        continue;
      }
      std::byte* data = find_adjacent_blocks(message);
      if (data == nullptr) {
        if (packed_size + message.bundle_size > kMaxBatchSize) break;
        if (buffer == nullptr) buffer = call_.allocate(std::min(kMaxBatchSize, sum_bundle_sizes(messages)));
        data = message.packed_data = buffer + std::exchange(packed_size, packed_size + message.bundle_size);
        if (!blocks_.is_gather) copy_root_blocks(message);
      }
      post_transfer(!blocks_.is_gather, message.peer_rank, wrap_bytes(data, message.bundle_size));
    }
    return count;
  }

  static std::int64_t sum_bundle_sizes(std::span<const Message> messages) {
    std::int64_t size = 0;
    for (const Message& message : messages) size += message.bundle_size;
    return size;
  }

  void exchange_with_members(std::span<const Message> bundles) {
    const int own_position = call_.get_hierarchy().get_position();
    for (const Message& bundle : bundles) {
      visit_packed_blocks(bundle, [&](int position, const TypedBuffer& packed) {
        if (position != own_position) return post_transfer(!blocks_.is_gather, order_.get_rank(position), packed);
        if (blocks_.is_gather) return call_.copy_block(call_.get_rank(), *blocks_.own_block, packed);
        call_.copy_block(blocks_.root, packed, *blocks_.own_block);
      });
    }
  }

  void exchange_with_root(std::span<const Message> bundles) {
    for (const Message& bundle : bundles)
      post_transfer(blocks_.is_gather, blocks_.root, wrap_bytes(bundle.packed_data, bundle.bundle_size));
  }

  Routine relay_batch(std::span<Message> bundles, std::int64_t size) {
    const std::size_t allocation_count = call_.get_allocation_count();
    std::byte* data = call_.allocate(size);
    for (Message& bundle : bundles) bundle.packed_data = std::exchange(data, data + bundle.bundle_size);
    blocks_.is_gather ? exchange_with_members(bundles) : exchange_with_root(bundles);
    co_await call_.wait_for_all();
    blocks_.is_gather ? exchange_with_root(bundles) : exchange_with_members(bundles);
    co_await call_.wait_for_all();
    call_.release_allocations(allocation_count);
  }

  Call& call_;
  const RootedBlocks& blocks_;
  const RankOrder& order_;
  const int root_position_;
};

}  // namespace

Routine transfer_long_blocks(Call& call, RootedBlocks blocks) {
  LongBlockTransfer transfer(call, blocks);
  Routine routine = call.get_rank() == blocks.root ? transfer.run_root() : transfer.run_member();
  co_await std::move(routine);
}

}  // namespace libra
