// Decides which layers of a node's previous checkpoint the next one keeps, and into which file each page goes.
//
// A save never writes more than the state and the extents. The layers of a checkpoint have at most 1.6 times the size
// of the state. journal/unchanged-pages.md has the reasons for the thresholds.
#pragma once

#include <map>

#include "storage/layered_shard.h"
#include "storage/page_index.h"

namespace libra::storage {

// One layer of the previous checkpoint, over all ranks of the node.
struct LayerUsage {
  std::uint64_t byte_count = 0;          // when it was written, which is what its fragments hold
  std::uint64_t matched_byte_count = 0;  // of the new pages that it has
  int reuse_count = 0;                   // of the saves that have kept it
};

struct LayerPlan {
  std::map<int, int> kept_layers;  // from the number in the previous checkpoint to the new one
  // A new base for the unchanged pages of the other layers, so that later saves can keep those without dead bytes.
  std::optional<int> new_base;
};

// `byte_count` is the size of the node's new shards. No base is kept or written for less than `min_base_size`.
LayerPlan plan_layers(const std::map<int, LayerUsage>& usages, std::uint64_t byte_count, std::uint64_t min_base_size);

// The files that a save writes for one shard.
struct ShardSplit {
  FilePart top_file;
  FilePart base_file;         // may be empty
  std::set<int> base_layers;  // those that it refers to; without any, `top_file` is the shard
};

// `pages` are all pages of `shard`, with their locations in the previous checkpoint. They get their new ones.
ShardSplit split_shard(const FilePart& shard, PageList& pages, const LayerPlan& plan);

}  // namespace libra::storage
