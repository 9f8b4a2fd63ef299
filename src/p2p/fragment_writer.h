#pragma once

#include <array>
#include <cstdint>

#include "datatype/typed_buffer.h"

namespace libra {

// Packs the fragments for one destination into its mailbox, with ordinary or with non-temporal stores.
//
// If the two cores share a cache, ordinary stores are faster. If not, each such store must take its line from the
// reader's cache and the reader must take it back, and the way through memory is up to twice as fast. Virtual machines
// misreport their caches and threads move, so the writer times both kinds now and then (journal/copies.md).
class FragmentWriter {
 public:
  void write(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload) {
    if (payload.size() < kMinNonTemporalSize || is_destination_private_) return buffer.pack(byte_offset, payload);
    write_large(buffer, byte_offset, payload);
  }
  // The payloads may lie in a direct link's queue, which is not aligned and which this core reads next.
  void mark_destination_private() { is_destination_private_ = true; }

 private:
  static constexpr std::size_t kMinNonTemporalSize = 1 * kKiB;

  void write_large(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload);

  std::array<std::uint16_t, 2> costs_{};  // nanoseconds per KiB of ordinary and of non-temporal stores
  std::uint16_t fragment_count_ = 0;
  bool is_destination_private_ = false;
};

}  // namespace libra
