#pragma once

#include <functional>

#include "storage/block_reader.h"
#include "storage/shard_manifest.h"

namespace libra::storage {

// Reads the shard of a confirmed checkpoint in order. The read that reaches its last block verifies all of it.
class ShardReader final : private ReadableFile {
 public:
  ShardReader(std::shared_ptr<const ReadableFile> file, const ShardDigest& digest, std::uint32_t block_size);

  const ShardManifest& get_manifest() const { return manifest_; }
  std::uint64_t get_byte_count() const override { return digest_.byte_count; }
  // Passes the next `byte_count` bytes after the manifest to `consumer`, in parts.
  void read_data(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer);
  // Passes the next bytes, which are those of `entry`, to `consumer` with their offsets in that file.
  void read_file(const FileEntry& entry, const std::function<void(std::uint64_t offset, ByteView)>& consumer);
  // Moves to the first byte of the files. If that has been read, it reads the shard again from its start.
  void seek_to_files();

 private:
  struct Position {
    BlockReader blocks;
    ByteView unread_bytes;  // of the current block

    std::uint64_t get_offset() const { return blocks.get_digest().byte_count - unread_bytes.size(); }
    void advance(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer);
  };

  // The manifest's parser reads through these, so that no byte of file_ is read twice.
  const std::string& get_path() const override { return file_->get_path(); }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override;

  std::shared_ptr<const ReadableFile> file_;
  ShardDigest digest_;
  std::uint32_t block_size_;
  mutable Position position_;
  ShardManifest manifest_;
  std::uint64_t files_offset_ = 0;
};

}  // namespace libra::storage
