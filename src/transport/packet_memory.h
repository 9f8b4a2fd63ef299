// Heap memory for packets that have arrived before the program needs them. Thread-safe.
//
// A burst of such packets is freed within one step, after which the allocator would trim its heap, and the next burst
// would pay a page fault per 4 KiB. So freed blocks stay idle for reuse. A request that finds no idle block of its size
// frees as many bytes of others, and so idle and used blocks together stay within 256 KiB of the used ones' peak.
#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace libra {

void* allocate_packet_memory(std::size_t size);
// `size` is that of the allocation.
void free_packet_memory(void* block, std::size_t size);
std::size_t get_idle_packet_memory_size();

// A copy of a packet or its payload, in such memory.
class StoredBytes {
 public:
  explicit StoredBytes(ByteView bytes)
      : data_(static_cast<std::byte*>(allocate_packet_memory(bytes.size())), {bytes.size()}) {
    std::copy(bytes.begin(), bytes.end(), data_.get());
  }

  ByteView get_bytes() const { return {data_.get(), data_.get_deleter().size}; }

 private:
  struct Deleter {
    std::size_t size;
    void operator()(std::byte* data) const { free_packet_memory(data, size); }
  };

  std::unique_ptr<std::byte, Deleter> data_;
};

}  // namespace libra
