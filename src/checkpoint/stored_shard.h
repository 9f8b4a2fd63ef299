#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "storage/block_reader.h"
#include "storage/rank_messages.h"
#include "storage/shard_manifest.h"

namespace libra {

// Reads the shard of a confirmed checkpoint once, in order. The read that reaches its last block verifies all of it.
class StoredShard {
 public:
  StoredShard(FileDescriptor descriptor, const storage::ShardLocation& location);

  const storage::ShardManifest& get_manifest() const { return manifest_; }
  // Passes the next `byte_count` bytes after the manifest to `consumer`, in parts.
  void read_data(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer);

 private:
  std::shared_ptr<const storage::ReadableFile> file_;
  storage::ShardManifest manifest_;
  storage::BlockReader reader_;
  ByteView unread_bytes_;
};

}  // namespace libra
