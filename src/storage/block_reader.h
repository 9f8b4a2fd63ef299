#pragma once

#include "storage/records.h"

namespace libra::storage {

// Reads a shard from start to end, one block at a time, and computes its digest.
class BlockReader {
 public:
  // Reads the first `byte_count` bytes of `file`.
  BlockReader(std::shared_ptr<const ReadableFile> file, std::uint64_t byte_count, std::uint32_t block_size);
  // Reads all of `file`, and throws once it is known to differ from `expected`.
  BlockReader(std::shared_ptr<const ReadableFile> file, const ShardDigest& expected, std::uint32_t block_size);

  bool is_at_end() const { return digest_.byte_count == byte_count_; }
  // The result is valid until the next call.
  ByteView read_block();
  // Reads any block, without the digest.
  ByteView read_block_at(std::uint64_t block_index) { return read_block_from(block_index * buffer_.size()); }
  const ShardDigest& get_digest() const { return digest_; }

 private:
  ByteView read_block_from(std::uint64_t offset);

  std::shared_ptr<const ReadableFile> file_;
  std::uint64_t byte_count_;
  std::optional<std::uint64_t> expected_checksum_;
  Bytes buffer_;
  ShardDigest digest_;
};

// Opens a shard or fragment of `checkpoint` in the directory `checkpoint_path`, to verify it while it is read.
BlockReader open_stored_file(Disk& disk, const std::string& checkpoint_path, const CommitRecord& checkpoint,
                             const FileId& file);

}  // namespace libra::storage
