// Stores one node's shards in a save, without the pages that its last confirmed save has stored; see layered_shard.h.
//
//   1. Sample: if few of the sampled pages are unchanged, the shards are sent whole, and only the sample is remembered.
//   2. Index: all pages are hashed and located, which gives the plan.
//   3. Link: this node and its holders link the kept layers into the new checkpoint. If any cannot, no layer is kept.
//   4. Send: a new base, if the plan has one, and then the top layer.
//
// Invariant: a kept file was written in this attempt, so it has the present placement and layout, and it is durable in
// the new checkpoint's directory before the report. The first save of an attempt is whole.
#pragma once

#include <atomic>

#include "storage/holder_selection.h"
#include "storage/layer_plan.h"

namespace libra::storage {

// The text of an abandoned save's failure ends with this.
inline constexpr std::string_view kAbandonedSaveText = "the save was abandoned";

class LayerWriter {
 public:
  // The digests of the report are those of the shards, and its fragment sets those of the top layer.
  using ReportHandler = std::function<void(BatchReport, Layering)>;

  LayerWriter(const Environment& environment, NodeStore& store, LaneGroup& lanes, HolderSelector& selector)
      : environment_(environment), options_(environment.options), store_(store), lanes_(lanes), selector_(selector) {}

  // `shards` has this node's ranks in order, or is empty. `handler` never runs from this call.
  void start_save(Version version, std::vector<FilePart> shards, ReportHandler handler);
  // While it is set, the next step of a save fails.
  void set_abandoned(bool is_abandoned) { is_abandoned_ = is_abandoned; }
  // `checkpoint` is the result of the last save.
  void handle_confirmation(const CommitRecord& checkpoint);

  // Serves another node, or this one.
  Outcome link_files(const LinkRequest& request);
  void handle_link_result(const Outcome& failure);

 private:
  // This node's part of a layer.
  struct StoredLayer {
    BaseLayer contents;
    LayerUsage usage;
  };

  struct StoredSave {
    Version version = 0;
    std::vector<PageList> pages;  // by local index; empty if they were not hashed
    bool is_sample = false;
    std::map<int, StoredLayer> layers;
  };

  using Continuation = std::function<void()>;

  void store_shards();
  void check_is_not_abandoned() const;
  void hash_shards(bool is_sample, Continuation continuation);
  void hash_next_blocks(Continuation continuation);
  void hash_shard_blocks(std::size_t index, std::optional<PageHasher>& hasher, int block_count);
  void evaluate_sample();
  void send_whole_shards_and_hash();
  void send_whole_shards();
  void plan_save();
  void request_links(const LayerPlan& plan);
  void send_layers(std::optional<int> new_base);
  void send_layer(int layer, const std::vector<FilePart>& files, Continuation continuation);
  void report_save();
  std::uint64_t count_shard_bytes() const;

  const Environment& environment_;
  const NodeOptions& options_;
  NodeStore& store_;
  LaneGroup& lanes_;
  HolderSelector& selector_;
  StoredSave confirmed_save_;
  bool may_have_unused_files_ = false;
  std::atomic<bool> is_abandoned_ = false;  // the lanes read it

  // Of the save in progress.
  StoredSave save_;
  std::vector<FilePart> shards_;
  HolderSelection selection_;
  std::map<std::size_t, std::optional<PageHasher>> hashers_;  // by local index, of the shards that are not yet hashed
  std::vector<ShardDigest> digests_;                          // of the shards that are hashed in full
  std::vector<ShardSplit> splits_;                            // empty if the shards are sent whole
  std::optional<int> new_base_;
  int open_link_count_ = 0;
  bool has_link_failed_ = false;
  Outcome failure_;
  ReportHandler handler_;
};

}  // namespace libra::storage
