#pragma once

#include <map>

#include "storage/node_store.h"
#include "storage/peer_messages.h"

namespace libra::storage {

// Writes the batches of files that nodes, this one included, send to this node. The files of one source do not
// interleave. A batch costs one fsync per file, and shares two of directories with the batches that end at about the
// same time. After an error the rest of it is dropped.
class BatchWriter {
 public:
  BatchWriter(const Environment& environment, NodeStore& store) : environment_(environment), store_(store) {}
  // For a lane. `main_writer` ends its batches, on the thread that creates this one, and the store is prepared there.
  BatchWriter(const Environment& environment, BatchWriter& main_writer);

  Generation get_generation() const { return lane_ ? lane_->generation : store_.get_attempt().generation; }

  void append_bytes(int source, const FileId& file, ByteView bytes);
  bool has_failure(int source) const { return batches_.contains(source) && batches_.at(source).failure; }
  Outcome finish_batch(int source, const BatchEnd& end);
  // The same in a later task, together with other batches.
  void post_batch_end(int source, const BatchEnd& end, std::function<void(const Outcome&)> handler);
  // Call it when the shards of the recovery are rebuilt. Those of a save stay in the page cache for the restart after
  // a crash, if that is cheap. Rebuilt ones do not, since a new host would have to allocate all of their pages while
  // the job waits.
  void enable_shard_caching() { is_caching_shards_ = true; }

 private:
  struct Batch {
    std::optional<FileId> current_file;
    std::vector<std::unique_ptr<WritableFile>> files;
    std::vector<std::string> file_names;
    Outcome failure;
    std::uint64_t byte_count = 0;
    Duration write_duration{};
    bool is_slow = false;
    BatchEnd end;
    std::function<void(const Outcome&)> handler;
  };

  // What a lane uses instead of the store.
  struct LaneState {
    BatchWriter& main_writer;
    Generation generation;
    std::string attempt_path;
  };

  void post_ended_batch(Batch batch);
  void open_file(Batch& batch, const FileId& file);
  Batch take_batch(int source, const BatchEnd& end);
  void finish_batches(std::span<Batch> batches);
  void sync_files(const std::vector<Batch*>& batches) const;

  const Environment& environment_;
  NodeStore& store_;
  std::optional<LaneState> lane_;
  bool is_caching_shards_ = false;
  std::map<int, Batch> batches_;  // by source
  std::vector<Batch> ended_batches_;
};

}  // namespace libra::storage
