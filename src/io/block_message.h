// The message in which a rank names its blocks in one window to the aggregator: a header, runs of blocks and, for a
// write, their data. A single block takes 8 bytes, a regular run 16 however long it is, and an irregular one 4 more per
// block. Several messages of a write for one window may travel as one.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "io/coverage_map.h"
#include "io/transfer.h"

namespace libra::io {

inline constexpr std::int64_t kMaxMessageSize = 128 * kKiB;

// The longest range of `view` whose description and data always fit one message.
std::int64_t compute_max_message_data_size(const FileView& view);

// An upper bound for the message of a range of `data_size` bytes.
std::int64_t compute_max_message_size(const FileView& view, std::int64_t data_size);

// Both write the message for the ordered `range`, and return its size.
std::int64_t encode_read(const FileView& view, StreamRange range, std::int64_t window_offset, std::byte* message);
std::int64_t encode_write(const Transfer& transfer, StreamRange range, std::int64_t window_offset, std::byte* message);

// Offsets are relative to the window.
class BlockMessage {
 public:
  explicit BlockMessage(std::byte* message) : message_(message) {}

  // From the first block to the end of the last.
  ByteRange get_hull() const;
  // Returns the size of the message.
  std::int64_t scatter_data(std::byte* window, CoverageMap& coverage) const;
  // Copies the blocks to `output`, and returns the number of bytes that lie below `end_offset`.
  std::int64_t gather_data(std::byte* window, std::int64_t end_offset, std::byte* output) const;

 private:
  std::byte* message_;
};

}  // namespace libra::io
