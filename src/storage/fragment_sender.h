// Sends the fragments of this node's shards to their holders and, in a save, writes the shards to this node's disk. It
// reads each shard once. A batch advances at the pace of the slowest holder and takes constant memory.
#pragma once

#include <deque>

#include "storage/batch_writer.h"
#include "storage/block_reader.h"
#include "storage/fragment_encoder.h"
#include "storage/piece_flow.h"

namespace libra::storage {

struct ShardBatch {
  Version version = 0;
  std::uint32_t block_size = 0;
  bool should_write_shards = false;
  std::deque<std::function<BlockReader()>> shards;  // opens each rank of this node in turn; may be empty
  int layer = kTopLayer;
};

// What one node, or after merging a set of nodes, has made durable.
struct BatchReport {
  Outcome failure;
  std::map<int, ShardDigest> digests;        // by rank
  std::map<int, FragmentSet> fragment_sets;  // by first rank

  LIBRA_FIELDS(failure, digests, fragment_sets)
};

void merge(BatchReport& report, BatchReport other);

class FragmentSender {
 public:
  using ReportHandler = std::function<void(BatchReport)>;

  FragmentSender(const Environment& environment, const NodeStore& store, BatchWriter& local_writer, PieceFlow& flow);

  // `handler` runs, never from this call, once every destination has made the batch durable or dropped it.
  void start_batch(ShardBatch batch, ReportHandler handler);

  // For other work of a save, which waits while this node is paused.
  void post_paced_task(std::function<void()> task) { flow_.post_paced_task(std::move(task)); }
  // Call it after each change of the flow.
  void resume_if_waiting();
  void handle_batch_result(int node_index, Outcome failure);

 private:
  void post_next_step();
  void run_next_step();
  void copy_block();
  void send_piece(int fragment_index, ByteView piece);
  void end_batch();

  const Environment& environment_;
  const NodeStore& store_;
  BatchWriter& local_writer_;
  PieceFlow& flow_;
  const int first_rank_;
  const std::vector<int> holders_;

  ShardBatch batch_;
  int rank_ = 0;
  std::optional<BlockReader> reader_;  // of rank_
  std::optional<FragmentEncoder> encoder_;
  TimePoint start_time_;
  std::uint64_t read_byte_count_ = 0;
  std::set<int> syncing_nodes_;  // from the end of the batch until their results
  bool is_waiting_for_flow_ = false;
  BatchReport report_;
  ReportHandler handler_;
};

}  // namespace libra::storage
