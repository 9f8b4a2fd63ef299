#pragma once

#include <map>

#include "storage/node_store.h"
#include "storage/peer_messages.h"

namespace libra::storage {

// Writes the batches of shards that nodes, this one included, send to this node. A batch costs one fsync per shard
// and two of directories. After an error the rest of the batch is dropped.
class ShardWriter {
 public:
  explicit ShardWriter(NodeStore& store) : store_(store) {}

  void write_block(int source, int rank, const EncodedBlock& block);
  Outcome finish_batch(int source, const BatchEnd& end);
  // Call it when the recovery has ended. The shards of a save stay in the page cache for the restart after a crash.
  // Those of a repair do not, since a new host would have to allocate all of their pages while the job waits.
  void enable_caching() { is_caching_ = true; }

 private:
  struct Batch {
    int current_rank = -1;
    std::vector<std::unique_ptr<WritableFile>> files;
    std::vector<std::string> file_names;
    Outcome failure;
  };

  void open_shard(Batch& batch, int rank);

  NodeStore& store_;
  bool is_caching_ = false;
  Bytes decompression_buffer_;
  std::map<int, Batch> batches_;  // by source
};

}  // namespace libra::storage
