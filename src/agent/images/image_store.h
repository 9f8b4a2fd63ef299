#pragma once

#include "agent/images/image_output.h"
#include "agent/images/node_image.h"
#include "storage/storage_node.h"

namespace libra {

// Converts between the images of an agent's nodes and the shards of a checkpoint; see storage/image_shard.h.
// Use it on the storage thread.
class ImageStore {
 public:
  explicit ImageStore(storage::StorageNode& node) : node_(node) {}

  std::vector<storage::RankShard> create_shards(CapturedImage image, ImageOutput& image_output) const;
  // Throws Error if a new job has another command than the checkpoint.
  void check_command() const;
  // Reads this agent's part of the checkpoint, whose nodes must not span agents. Throws Error.
  LoadedImage load_image() const;

 private:
  int get_first_rank() const;
  int get_local_rank_count() const;

  storage::StorageNode& node_;
};

}  // namespace libra
