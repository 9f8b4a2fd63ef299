#pragma once

#include <cstring>
#include <new>
#include <utility>

#include "transport/packet_memory.h"
#include "transport/port.h"

namespace libra {

// Keeps the fragments of unexpected eager messages. A fragment stays in its mailbox block, which saves a copy, as
// long as enough blocks remain free for other traffic; otherwise it moves to the heap.
class PayloadStore {
 public:
  // A message's fragments form a circular list, and the message points to the last one.
  struct Fragment {
    Fragment* next;
    const std::byte* data;
    std::uint32_t size;
    int block_index;
  };

  explicit PayloadStore(Port& port) : port_(port) {}

  void append(Fragment*& last, Packet& packet) {
    if (packet.payload.empty()) return;
    const auto size = static_cast<std::uint32_t>(packet.payload.size());
    const bool keeps_block = packet.block_index != kNoBlock && kept_block_count_ < kMaxKeptBlockCount;
    auto* fragment = new (allocate_packet_memory(sizeof(Fragment) + (keeps_block ? 0 : size)))
        Fragment{nullptr, packet.payload.data(), size, kNoBlock};
    if (keeps_block) {
      fragment->block_index = std::exchange(packet.block_index, kNoBlock);
      ++kept_block_count_;
    } else {
      fragment->data = static_cast<std::byte*>(std::memcpy(static_cast<void*>(fragment + 1), fragment->data, size));
    }
    fragment->next = last == nullptr ? fragment : std::exchange(last->next, fragment);
    last = fragment;
  }

  // Passes the fragments to `consume(ByteView)` in order and frees them.
  template <typename Consume>
  void drain(Fragment* last, const Consume& consume) {
    if (last == nullptr) return;
    for (Fragment* fragment = std::exchange(last->next, nullptr); fragment != nullptr;) {
      consume(ByteView(fragment->data, fragment->size));
      const bool has_block = fragment->block_index != kNoBlock;
      if (has_block) {
        port_.release_block(fragment->block_index);
        --kept_block_count_;
      }
      const std::size_t allocated_size = sizeof(Fragment) + (has_block ? 0 : fragment->size);
      free_packet_memory(std::exchange(fragment, fragment->next), allocated_size);
    }
  }

 private:
  static constexpr int kMaxKeptBlockCount = kBlockCount * 3 / 4;

  Port& port_;
  int kept_block_count_ = 0;
};

}  // namespace libra
