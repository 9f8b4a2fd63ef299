// Reads the parts of a large file that are not in the page cache with O_DIRECT. That is about three times as fast as
// filling the page cache, and takes no memory from the program (journal/recovery-time.md).
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>

#include "base/bytes.h"

namespace libra::storage {

class DirectReader {
 public:
  // `descriptor` outlives the reader.
  explicit DirectReader(int descriptor);

  // Fills a prefix of `destination` and returns its size. The result is 0 if the caller must use an ordinary read:
  // the byte at `offset` is cached, the file is small, the reads are scattered, or a direct read fails.
  std::size_t read_prefix(std::uint64_t offset, MutableByteView destination);

 private:
  bool is_cached(std::uint64_t offset) const;
  bool fill_window(std::uint64_t offset);

  int descriptor_;
  bool is_enabled_ = false;
  std::unique_ptr<std::byte, decltype(&std::free)> buffer_{nullptr, &std::free};
  std::uint64_t window_offset_ = 0;
  std::uint64_t filled_byte_count_ = 0;
  std::uint64_t used_byte_count_ = 0;
  ByteView window_;  // the bytes of the file from window_offset_, in buffer_
};

}  // namespace libra::storage
