// Lossless compression of a shard's blocks for other nodes; a node's own shards are not compressed. Model state is
// mostly arrays of doubles, whose neighbouring values share their high bytes or, on land, are equal. So a block is read
// as 64-bit words, and a word is sent as the nonzero low bytes of its difference from a prediction.
// journal/replica-compression.md has the measurements.
//
// A payload is the bytes before the first word, those after the last pair of words, one byte per pair with the two
// lengths, and the differences.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/codec.h"

namespace libra::storage {

struct BlockEncoding {
  std::uint8_t word_offset = 0;       // of the first word, below 8; regions are not aligned in a shard
  std::uint8_t difference_order = 0;  // 1 to 3
  std::uint32_t byte_count = 0;       // of the original block
  std::uint64_t checksum = 0;         // of the original block

  LIBRA_FIELDS(word_offset, difference_order, byte_count, checksum)
};

struct EncodedBlock {
  std::optional<BlockEncoding> encoding;  // Without one, `payload` is the block.
  ByteView payload;

  std::size_t get_original_size() const { return encoding ? encoding->byte_count : payload.size(); }
};

// Whether a transfer that has read `byte_count` original bytes in `elapsed` is slow enough to gain from
// compression.
inline bool is_compression_worthwhile(std::uint64_t byte_count, Duration elapsed) {
  constexpr double kMaxBytesPerSecond = 250e6;
  return static_cast<double>(byte_count) <= kMaxBytesPerSecond * convert_to_seconds(elapsed);
}

// Both give the same bytes.
enum class WordEncoder { kFastest, kPortable };

// The results refer to the argument or to `buffer`.

// Leaves the block as it is unless that saves a tenth of it. A sample decides, so random data costs almost nothing.
EncodedBlock compress_block(ByteView block, Bytes& buffer, WordEncoder encoder = WordEncoder::kFastest);
// Throws unless the result has the checksum of the original.
ByteView decompress_block(const EncodedBlock& block, Bytes& buffer);

}  // namespace libra::storage
