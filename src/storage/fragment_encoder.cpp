#include "storage/fragment_encoder.h"

#include <algorithm>

namespace libra::storage {
namespace {

std::uint64_t extend_checksum(std::uint64_t checksum, ByteView piece) {
  ShardDigest digest{.checksum = checksum};
  digest.append_block(piece);
  return digest.checksum;
}

}  // namespace

FragmentEncoder::FragmentEncoder(int data_count, int fragment_count, std::uint32_t block_size, PieceHandler on_piece)
    : data_count_(data_count),
      fragment_count_(fragment_count),
      block_size_(block_size),
      on_piece_(std::move(on_piece)),
      code_(ErasureCode::create_encoder(data_count, fragment_count)),
      checksums_(fragment_count) {}

void FragmentEncoder::begin_shard() {
  encoded_sizes_.push_back(0);
  next_block_index_ = 0;
}

void FragmentEncoder::append_block(ByteView block, bool should_compress) {
  blocks_.push_back({stream_size_, next_block_index_++, static_cast<int>(encoded_sizes_.size()) - 1, should_compress});
  stream_.encode_block(block, should_compress, [this](ByteView bytes) { append_bytes(bytes); });
}

FragmentSet FragmentEncoder::finish(Generation generation) {
  if (!data_pieces_.empty()) emit_stripe();
  return {generation,
          static_cast<std::uint32_t>(data_count_),
          encoded_sizes_,
          {checksums_.end() - static_cast<std::ptrdiff_t>(fragment_count_), checksums_.end()}};
}

void FragmentEncoder::append_bytes(ByteView bytes) {
  encoded_sizes_.back() += bytes.size();
  stream_size_ += bytes.size();
  const std::size_t stripe_size = data_count_ * block_size_;
  while (!bytes.empty()) {
    codec::write_bytes(data_pieces_,
                       codec::read_bytes(bytes, std::min(bytes.size(), stripe_size - data_pieces_.size())));
    if (data_pieces_.size() == stripe_size) emit_stripe();
  }
}

void FragmentEncoder::emit_stripe() {
  const std::size_t piece_size = (data_pieces_.size() + data_count_ - 1) / data_count_;
  data_pieces_.resize(piece_size * data_count_);
  int fragment_index = 0;
  for (ByteView pieces : {ByteView(data_pieces_), compute_parity_pieces(data_pieces_)}) {
    for (; !pieces.empty(); ++fragment_index) {
      const ByteView piece = codec::read_bytes(pieces, piece_size);
      on_piece_(fragment_index, piece);
      checksums_.push_back(extend_checksum(checksums_[checksums_.size() - fragment_count_], piece));
    }
  }
  data_pieces_.clear();
}

ByteView FragmentEncoder::compute_parity_pieces(ByteView data_pieces) {
  parity_pieces_.resize(data_pieces.size() / data_count_ * (fragment_count_ - data_count_));
  code_.compute_pieces(data_pieces, parity_pieces_);
  return parity_pieces_;
}

ByteView FragmentEncoder::recompute_piece(int fragment_index, std::size_t stripe_index, const BlockLoader& load_block) {
  LIBRA_ASSERT(stripe_index < get_stripe_count());
  const std::size_t index = fragment_index;
  const std::uint64_t stripe_offset = stripe_index * data_count_ * block_size_;
  const std::size_t piece_size = std::min(block_size_, (stream_size_ - stripe_offset + data_count_ - 1) / data_count_);
  const ByteView piece =
      index < data_count_
          ? recompute_stream_range(stripe_offset + index * piece_size, piece_size, load_block)
          : compute_parity_pieces(recompute_stream_range(stripe_offset, data_count_ * piece_size, load_block))
                .subspan((index - data_count_) * piece_size, piece_size);
  const std::size_t checksum_index = stripe_index * fragment_count_ + index;
  if (extend_checksum(checksums_[checksum_index], piece) != checksums_[checksum_index + fragment_count_]) {
    throw_error(ErrorClass::kOther, "the bytes of stripe {} of fragment {} have changed during the save", stripe_index,
                fragment_index);
  }
  return piece;
}

// The bytes beyond the end of the stream are zero.
ByteView FragmentEncoder::recompute_stream_range(std::uint64_t offset, std::size_t byte_count,
                                                 const BlockLoader& load_block) {
  recomputed_bytes_.clear();
  auto block = std::prev(std::ranges::upper_bound(blocks_, offset, {}, &BlockEntry::stream_offset));
  std::uint64_t skipped_count = offset - block->stream_offset;
  for (; block != blocks_.end() && recomputed_bytes_.size() < byte_count; ++block) {
    stream_.encode_block(
        load_block(block->shard_index, block->block_index), block->should_compress, [&](ByteView bytes) {
          skipped_count -= codec::read_bytes(bytes, std::min(skipped_count, bytes.size())).size();
          codec::write_bytes(recomputed_bytes_,
                             bytes.first(std::min(bytes.size(), byte_count - recomputed_bytes_.size())));
        });
  }
  recomputed_bytes_.resize(byte_count);
  return recomputed_bytes_;
}

}  // namespace libra::storage
