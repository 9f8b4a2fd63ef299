#include "storage/fragment_encoder.h"

namespace libra::storage {

FragmentEncoder::FragmentEncoder(int data_count, int fragment_count, std::uint32_t block_size, PieceHandler on_piece)
    : data_count_(data_count),
      block_size_(block_size),
      on_piece_(std::move(on_piece)),
      code_(ErasureCode::create_encoder(data_count, fragment_count)),
      digests_(fragment_count) {}

void FragmentEncoder::append_block(ByteView block, bool should_compress) {
  stream_.encode_block(block, should_compress, [this](ByteView bytes) { append_bytes(bytes); });
}

FragmentSet FragmentEncoder::finish(Generation generation) {
  if (!data_pieces_.empty()) emit_stripe();
  FragmentSet set{generation, static_cast<std::uint32_t>(data_count_), std::move(encoded_sizes_)};
  for (const ShardDigest& digest : digests_) set.checksums.push_back(digest.checksum);
  return set;
}

void FragmentEncoder::append_bytes(ByteView bytes) {
  encoded_sizes_.back() += bytes.size();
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
  parity_pieces_.resize(piece_size * (digests_.size() - data_count_));
  code_.compute_pieces(data_pieces_, parity_pieces_);
  int fragment_index = 0;
  for (ByteView pieces : {ByteView(data_pieces_), ByteView(parity_pieces_)}) {
    for (; !pieces.empty(); ++fragment_index) {
      const ByteView piece = codec::read_bytes(pieces, piece_size);
      digests_[fragment_index].append_block(piece);
      on_piece_(fragment_index, piece);
    }
  }
  data_pieces_.clear();
}

}  // namespace libra::storage
