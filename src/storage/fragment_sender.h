// Sends the fragments of this node's shards to their holders and, in a save, writes the shards to this node's disk. One
// pass over the shards does both, at the speed of the slowest holder that is not paused. A paused holder lags behind
// that pass, and its pieces are recomputed when it continues. So the memory is constant, and no holder waits for
// another.
#pragma once

#include "storage/batch_writer.h"
#include "storage/block_reader.h"
#include "storage/fragment_encoder.h"
#include "storage/piece_flow.h"

namespace libra::storage {

struct ShardBatch {
  Version version = 0;
  std::uint32_t block_size = 0;
  bool should_write_shards = false;
  std::vector<std::function<BlockReader()>> shards;  // opens each rank from first_local_index on; may be empty
  int layer = kTopLayer;
  HolderPositions holder_positions;
  std::function<void()> check_is_needed = [] {};  // runs before each step; an Error ends the batch
  int first_local_index = 0;
  int lane_index = 0;
};

// What one node, or after merging a set of nodes, has made durable.
struct BatchReport {
  Outcome failure;
  std::map<int, ShardDigest> digests;        // by rank
  std::map<int, FragmentSet> fragment_sets;  // by first rank
  bool has_skipped_holders = false;          // also after a failure

  LIBRA_FIELDS(failure, digests, fragment_sets, has_skipped_holders)
};

void merge(BatchReport& report, BatchReport other);

class FragmentSender {
 public:
  using ReportHandler = std::function<void(BatchReport)>;

  FragmentSender(const Environment& environment, BatchWriter& local_writer, PieceFlow& flow)
      : environment_(environment), local_writer_(local_writer), flow_(flow) {}

  // `handler` runs, never from this call, once every destination has made the batch durable or dropped it.
  void start_batch(ShardBatch batch, ReportHandler handler);

  // Call it after each change of the flow.
  void resume_if_waiting();
  void handle_batch_result(int node_index, Outcome failure);

 private:
  void post_next_step();
  void run_next_step();
  bool is_lagging(int fragment_index) const { return piece_counts_[fragment_index] < encoder_->get_stripe_count(); }
  std::optional<int> select_lagging_fragment() const;
  bool can_copy_block() const;
  bool has_sent_all_pieces() const;
  void copy_block();
  void send_recomputed_piece(int fragment_index);
  void offer_piece(int fragment_index, ByteView piece);
  void send_piece(int fragment_index, ByteView piece);
  void end_batch();

  const Environment& environment_;
  BatchWriter& local_writer_;
  PieceFlow& flow_;

  ShardBatch batch_;
  int first_rank_ = 0;
  std::vector<int> holders_;               // by fragment index; empty without an encoder
  std::vector<std::size_t> piece_counts_;  // of the pieces that have been sent, by fragment index
  int shard_index_ = 0;
  std::optional<BlockReader> reader_;                                // of shard_index_
  std::optional<std::pair<int, BlockReader>> recomputation_reader_;  // with its shard index
  std::optional<FragmentEncoder> encoder_;
  TimePoint start_time_;
  std::uint64_t read_byte_count_ = 0;
  std::set<int> syncing_nodes_;  // from the end of the batch until their results
  bool is_waiting_for_flow_ = false;
  BatchReport report_;
  ReportHandler handler_;
};

}  // namespace libra::storage
