// Copies a batch of shards to the disks of their destinations. It reads each shard once.
//
// Invariant: at most options.window_size bytes and one block are sent and not yet written, so a batch advances at the
// pace of the slowest disk and takes constant memory.
#pragma once

#include <deque>

#include "storage/block_reader.h"
#include "storage/shard_writer.h"

namespace libra::storage {

struct ShardTransfer {
  int rank = 0;
  std::function<BlockReader()> open_reader;
  std::set<int> destinations;  // node indices; may include this node
};

struct TransferResult {
  Outcome failure;
  std::map<int, ShardDigest> digests;  // by rank
};

class ShardSender {
 public:
  using ResultHandler = std::function<void(TransferResult)>;

  ShardSender(const Environment& environment, ShardWriter& local_writer)
      : environment_(environment), local_writer_(local_writer) {}

  // `handler` runs, never from this call, once every destination has made the batch durable or dropped it.
  void start_batch(Version version, std::deque<ShardTransfer> transfers, ResultHandler handler);

  void handle_acknowledgement(const BlockAcknowledgement& acknowledgement);
  void handle_batch_result(int source, Outcome failure);

 private:
  void post_next_block();
  void send_next_block();
  void copy_block();
  EncodedBlock encode_block(ByteView block);
  void end_batch();
  void add_failure(int node_index, Outcome failure);
  void finish_if_complete();

  const Environment& environment_;
  ShardWriter& local_writer_;
  Version version_ = 0;
  std::deque<ShardTransfer> transfers_;
  std::optional<BlockReader> reader_;  // of the first transfer
  Bytes compression_buffer_;
  std::set<int> open_destinations_;
  TimePoint start_time_;
  std::uint64_t acknowledged_byte_count_ = 0;  // in this batch
  std::uint64_t unacknowledged_byte_count_ = 0;
  bool is_window_full_ = false;
  TransferResult result_;
  ResultHandler handler_;
};

}  // namespace libra::storage
