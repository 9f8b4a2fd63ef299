// The encoded form of a shard, from which its fragments are cut: each block as a header and a payload. The header
// records the block's codec, its two lengths and its checksum.
#pragma once

#include <functional>

#include "storage/block_compression.h"

namespace libra::storage {

using ByteConsumer = std::function<void(ByteView)>;

class BlockStreamEncoder {
 public:
  // Passes the encoding of `block` to `consume`, in parts.
  void encode_block(ByteView block, bool should_compress, const ByteConsumer& consume);

 private:
  Bytes compression_buffer_;
};

class BlockStreamDecoder {
 public:
  // Takes the next part of the stream, and passes each block that it completes to `consume`. Throws Error for damage.
  void decode_bytes(ByteView bytes, const ByteConsumer& consume);

 private:
  // Returns the next `byte_count` bytes of the stream, or nothing if `bytes` ends before them.
  std::optional<ByteView> take_bytes(ByteView& bytes, std::size_t byte_count);

  std::optional<BlockEncoding> encoding_;  // of the current block, once its header is read
  std::size_t payload_size_ = 0;
  Bytes partial_bytes_;
  Bytes complete_bytes_;
  Bytes decompression_buffer_;
};

}  // namespace libra::storage
