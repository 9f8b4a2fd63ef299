// A range of the node's memory file that the members of a communicator on this node share. Each rank owns
// kCollectiveRegionCount ranges and reserves one for a communicator that it leads; the last member to leave frees it.
#pragma once

#include <optional>

#include "transport/node_segment.h"

namespace libra {

class SharedRegion {
 public:
  // The first bytes of a range hold its reference count.
  static constexpr std::size_t kHeaderSize = 64 * kKiB;
  static constexpr std::size_t kMaxByteCount = kCollectiveRegionSize - kHeaderSize;

  // Returns the file offset of a zeroed range, or nothing if all ranges of this rank are in use or it cannot map one.
  // Exactly `member_count` SharedRegion objects must then be created for it.
  static std::optional<std::size_t> try_reserve(const NodeSegment& segment, int local_index, int member_count);

  // Without enough address space the region stays unmapped.
  SharedRegion(const NodeSegment& segment, std::size_t offset, std::size_t byte_count);
  SharedRegion(const SharedRegion&) = delete;
  ~SharedRegion();

  bool is_mapped() const { return mapping_.get_bytes().size() > kHeaderSize; }
  std::byte* get_data() const { return mapping_.get_bytes().data() + kHeaderSize; }

 private:
  MemoryMapping mapping_;
};

}  // namespace libra
