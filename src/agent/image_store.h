#pragma once

#include "agent/node_image.h"
#include "agent/staging_files.h"
#include "storage/storage_node.h"

namespace libra {

// Converts between the images of an agent's nodes and the shards of a checkpoint; see storage/image_shard.h.
// Use it on the storage thread.
class ImageStore {
 public:
  ImageStore(storage::StorageNode& node, StagingFiles& staging_files) : node_(node), staging_files_(staging_files) {}

  // Returns a file for each rank's image, whose size is at most its entry of `byte_counts`. The files are in memory if
  // that has room for them, and otherwise on the disk. Throws Error.
  std::vector<FileDescriptor> open_capture_files(const std::vector<std::uint64_t>& byte_counts);
  std::vector<storage::RankShard> create_shards(CapturedImage image) const;
  // Throws Error if a new job has another command than the checkpoint.
  void check_command() const;
  // Reads this agent's part of the checkpoint, whose nodes must not span agents. Throws Error.
  LoadedImage load_image() const;

 private:
  FileDescriptor create_disk_file() const;
  int get_first_rank() const;
  int get_local_rank_count() const;

  storage::StorageNode& node_;
  StagingFiles& staging_files_;
  // By local index. A rank keeps its file mapped, and so locked, from one image to the next.
  std::map<int, FileDescriptor> memory_files_;
};

}  // namespace libra
