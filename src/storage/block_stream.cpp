#include "storage/block_stream.h"

#include <utility>

#include "base/checksum.h"
#include "storage/records.h"

namespace libra::storage {
namespace {

// With this difference_order the payload is the block itself.
constexpr std::uint8_t kUncompressedOrder = 0;

struct BlockHeader {
  static constexpr std::size_t kEncodedSize = 18;

  std::uint32_t payload_size = 0;
  BlockEncoding encoding;

  LIBRA_FIELDS(payload_size, encoding)
};

ByteView decode_payload(const BlockEncoding& encoding, ByteView payload, Bytes& buffer) {
  if (encoding.difference_order != kUncompressedOrder) return decompress_block({encoding, payload}, buffer);
  if (payload.size() != encoding.byte_count || compute_checksum(payload) != encoding.checksum)
    throw_error(ErrorClass::kIo, "a block with byte_count={} does not have its checksum", encoding.byte_count);
  return payload;
}

}  // namespace

void BlockStreamEncoder::encode_block(ByteView block, bool should_compress, const ByteConsumer& consume) {
  auto [encoding, payload] =
      should_compress ? compress_block(block, compression_buffer_) : EncodedBlock{std::nullopt, block};
  if (!encoding) encoding = {0, kUncompressedOrder, static_cast<std::uint32_t>(block.size()), compute_checksum(block)};
  consume(encode(BlockHeader{static_cast<std::uint32_t>(payload.size()), *encoding}));
  consume(payload);
}

void BlockStreamDecoder::decode_bytes(ByteView bytes, const ByteConsumer& consume) {
  while (const std::optional<ByteView> part =
             take_bytes(bytes, encoding_ ? payload_size_ : BlockHeader::kEncodedSize)) {
    if (encoding_) {
      consume(decode_payload(*std::exchange(encoding_, std::nullopt), *part, decompression_buffer_));
      continue;
    }
    const auto header = decode<BlockHeader>(*part);
    if (header.payload_size > kMaxBlockSize)
      throw_error(ErrorClass::kIo, "a block's payload_size={} exceeds {}", header.payload_size, kMaxBlockSize);
    payload_size_ = header.payload_size;
    encoding_ = header.encoding;
  }
}

std::optional<ByteView> BlockStreamDecoder::take_bytes(ByteView& bytes, std::size_t byte_count) {
  if (partial_bytes_.empty() && bytes.size() >= byte_count) return codec::read_bytes(bytes, byte_count);
  codec::write_bytes(partial_bytes_,
                     codec::read_bytes(bytes, std::min(bytes.size(), byte_count - partial_bytes_.size())));
  if (partial_bytes_.size() < byte_count) return std::nullopt;
  complete_bytes_.swap(partial_bytes_);
  partial_bytes_.clear();
  return complete_bytes_;
}

}  // namespace libra::storage
