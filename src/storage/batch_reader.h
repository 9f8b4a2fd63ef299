// Reads the shards of consecutive ranks as one sequence of blocks, and computes their digests.
#pragma once

#include <deque>
#include <functional>

#include "storage/block_reader.h"

namespace libra::storage {

// Each opens the shard of the next rank.
using ShardOpeners = std::deque<std::function<BlockReader()>>;

// An empty shard has one empty block.
struct ShardBlock {
  int rank = 0;
  bool is_first = false;  // of its shard
  Bytes bytes;
};

class BatchReader {
 public:
  BatchReader() = default;
  BatchReader(ShardOpeners shards, int first_rank) : shards_(std::move(shards)), rank_(first_rank) {}

  bool is_at_end() const { return shards_.empty(); }
  ShardBlock read_block();
  // A later block gets the memory of this one.
  void recycle_block(ShardBlock block) { buffers_.push_back(std::move(block.bytes)); }
  // Of the shards that have been read to their ends, by rank.
  const std::map<int, ShardDigest>& get_digests() const { return digests_; }

 private:
  ShardOpeners shards_;
  int rank_ = 0;
  std::optional<BlockReader> reader_;  // of rank_
  std::vector<Bytes> buffers_;
  std::map<int, ShardDigest> digests_;
};

}  // namespace libra::storage
