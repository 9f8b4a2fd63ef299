#include "storage/shard_assembler.h"

#include <algorithm>
#include <numeric>

namespace libra::storage {

ShardAssembler::ShardAssembler(const CommitRecord& checkpoint, int rank, const std::vector<FileId>& files)
    : rank_(rank),
      expected_digest_(checkpoint.get_digest({.rank = rank, .layer = files.front().layer})),
      block_size_(checkpoint.block_size),
      file_count_(files.size()),
      is_whole_copy_(files.front().is_shard()),
      file_size_(checkpoint.get_digest(files.front()).byte_count),
      end_offset_(file_size_) {
  if (!is_whole_copy_) {
    const std::vector<std::uint64_t>& sizes = checkpoint.get_fragment_set(files.front()).encoded_sizes;
    const auto size = sizes.begin() + (rank - files.front().rank);
    start_offset_ = std::accumulate(sizes.begin(), size, std::uint64_t{0});
    end_offset_ = start_offset_ + *size;
  }
  const std::uint64_t stripe_size = file_count_ * block_size_;
  stripe_count_ = std::max<std::size_t>((end_offset_ + stripe_size - 1) / stripe_size - start_offset_ / stripe_size, 1);
  if (files.back().fragment_index < std::ssize(files)) return;
  std::vector<int> fragment_indices(files.size());
  std::ranges::transform(files, fragment_indices.begin(), &FileId::fragment_index);
  code_ = ErasureCode::create_decoder(fragment_indices);
}

ByteRange ShardAssembler::get_range(std::size_t stripe_index) const {
  const std::uint64_t offset = (start_offset_ / (file_count_ * block_size_) + stripe_index) * block_size_;
  return {offset, static_cast<std::uint32_t>(std::min(block_size_, file_size_ - offset))};
}

void ShardAssembler::append_stripe(ByteView pieces, const ByteConsumer& consume) {
  const auto consume_block = [&](ByteView block) {
    if (!block.empty()) digest_.append_block(block);
    consume(block);
  };
  is_whole_copy_ ? consume_block(pieces) : decode_stripe(pieces, consume_block);
  if (++next_stripe_index_ == stripe_count_ && digest_ != expected_digest_)
    throw_error(ErrorClass::kIo, "the rebuilt shard of rank {} does not have its checksum", rank_);
}

void ShardAssembler::decode_stripe(ByteView pieces, const ByteConsumer& consume_block) {
  if (code_) {
    data_pieces_.resize(pieces.size());
    code_->compute_pieces(pieces, data_pieces_);
    pieces = data_pieces_;
  }
  const std::uint64_t stripe_offset = get_range(next_stripe_index_).offset * file_count_;
  pieces = pieces.first(std::min<std::uint64_t>(pieces.size(), end_offset_ - stripe_offset));
  stream_.decode_bytes(pieces.subspan(std::max(start_offset_, stripe_offset) - stripe_offset), consume_block);
}

}  // namespace libra::storage
