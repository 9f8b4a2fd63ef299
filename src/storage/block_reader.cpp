#include "storage/block_reader.h"

#include <algorithm>

namespace libra::storage {

BlockReader::BlockReader(std::shared_ptr<const ReadableFile> file, std::uint64_t byte_count, std::uint32_t block_size)
    : file_(std::move(file)), byte_count_(byte_count), buffer_(std::min<std::uint64_t>(block_size, byte_count)) {}

BlockReader::BlockReader(std::shared_ptr<const ReadableFile> file, const ShardDigest& expected,
                         std::uint32_t block_size)
    : BlockReader(std::move(file), expected.byte_count, block_size) {
  expected_checksum_ = expected.checksum;
  const std::uint64_t file_size = file_->get_byte_count();
  if (file_size != byte_count_) {
    throw_damage(file_->get_path(), format_text("it has {} bytes instead of {}", file_size, byte_count_));
  }
}

ByteView BlockReader::read_block() {
  const ByteView block = read_block_from(digest_.byte_count);
  digest_.append_block(block);
  if (is_at_end() && expected_checksum_ && digest_.checksum != *expected_checksum_) {
    throw_damage(file_->get_path(), "its checksum differs from the one in the commit record");
  }
  return block;
}

ByteView BlockReader::read_block_from(std::uint64_t offset) {
  const MutableByteView block(buffer_.data(), std::min<std::uint64_t>(buffer_.size(), byte_count_ - offset));
  if (!block.empty()) file_->read_bytes(offset, block);
  return block;
}

BlockReader open_stored_file(Disk& disk, const std::string& checkpoint_path, const CommitRecord& checkpoint,
                             const FileId& file) {
  return {disk.open_file(join_path(checkpoint_path, checkpoint.get_file_name(file))), checkpoint.get_digest(file),
          checkpoint.block_size};
}

}  // namespace libra::storage
