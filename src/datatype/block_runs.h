// Lists the blocks of any range of a datatype's packed stream, without flattening the type. A seek costs
// O(depth + log blocks).
#pragma once

#include <cstdint>
#include <functional>

#include "datatype/datatype.h"

namespace libra {

// `count` blocks of `size` bytes that are consecutive in the stream.
struct BlockRun {
  std::int64_t offset = 0;
  std::int64_t size = 0;
  std::int64_t count = 1;
  std::int64_t stride = 0;
  const std::int64_t* offsets = nullptr;  // relative to `offset`; replaces `stride`

  std::int64_t get_offset(std::int64_t index) const {
    return offset + (offsets != nullptr ? offsets[index] : index * stride);
  }
};

using RunVisitor = std::function<void(const BlockRun&)>;

// Bytes of the stream.
struct StreamRange {
  std::int64_t position = 0;
  std::int64_t size = 0;

  std::int64_t get_end() const { return position + size; }
};

// These copy between the blocks of `run`, relative to `base`, and packed bytes. They return the end of those.
std::byte* pack_run(const BlockRun& run, std::byte* base, std::byte* stream);
const std::byte* unpack_run(const BlockRun& run, std::byte* base, const std::byte* stream);

// The stream is that of consecutive instances of `type`, whose base is at `base_offset`.
void visit_block_runs(const Datatype& type, std::int64_t base_offset, StreamRange range, const RunVisitor& visit);

}  // namespace libra
