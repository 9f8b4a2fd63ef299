// The message in which a rank names its blocks in one window to the aggregator: a header, runs of blocks and, for a
// write, their data. A regular run takes 16 bytes however long it is, and an irregular one 4 bytes per block.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "io/coverage_map.h"
#include "io/file_view.h"

namespace libra::io {

inline constexpr std::int64_t kMaxMessageSize = 128 * kKiB;

// The longest range of `view` whose description and data always fit one message.
std::int64_t compute_max_message_data_size(const FileView& view);

// Writes the description of the ordered `range` to `message`, and returns its size. The data follows it.
std::int64_t describe_blocks(const FileView& view, StreamRange range, std::int64_t window_offset, std::byte* message);

// Offsets are relative to the window.
class BlockMessage {
 public:
  explicit BlockMessage(std::byte* message) : message_(message) {}

  // From the first block to the end of the last.
  ByteRange get_hull() const;
  void scatter_data(std::byte* window, CoverageMap& coverage) const;
  // Copies the blocks to `output`, and returns the number of bytes that lie below `end_offset`.
  std::int64_t gather_data(std::byte* window, std::int64_t end_offset, std::byte* output) const;

 private:
  std::byte* message_;
};

}  // namespace libra::io
