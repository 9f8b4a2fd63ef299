// The blocks that one command accesses at its target. The list is complete in itself, so a target keeps no datatype and
// no state between packets. A regular run takes 24 bytes however long it is, and an irregular one 8 bytes per block.
#pragma once

#include "base/bytes.h"
#include "datatype/block_runs.h"

namespace libra::window {

// Offsets are in bytes, relative to the command's displacement.
class BlockList {
 public:
  // Replaces `output` with the list for `range` of the stream of `type`. `hull` holds all blocks of the program's call.
  // The list is padded so that long data after it and a Command starts on a cache line.
  static void encode(const Datatype& type, ByteRange hull, StreamRange range, Bytes& output);

  explicit BlockList(const std::byte* encoding) : header_(reinterpret_cast<const Header*>(encoding)) {}

  std::size_t get_encoded_size() const { return header_->encoded_size; }
  ByteRange get_hull() const { return header_->hull; }
  // Returns null unless the list has one block.
  std::byte* find_only_block(std::byte* base) const;
  void visit_runs(const RunVisitor& visit) const;
  void gather(std::byte* base, std::byte* output) const;
  void scatter(const std::byte* input, std::byte* base) const;

 private:
  struct Header {
    ByteRange hull;
    std::uint32_t run_count;
    std::uint32_t encoded_size;
  };

  // With kListedStride, the offsets of its blocks follow it.
  struct Run {
    std::int64_t offset;
    std::int64_t stride;
    std::uint32_t block_size;
    std::uint32_t block_count;
  };

  static constexpr std::int64_t kListedStride = INT64_MIN;

  template <typename Visitor>
  void decode_runs(const Visitor& visit) const;

  const Header* header_;
};

}  // namespace libra::window
