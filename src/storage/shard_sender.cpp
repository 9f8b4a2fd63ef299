#include "storage/shard_sender.h"

namespace libra::storage {

void ShardSender::start_batch(Version version, std::deque<ShardTransfer> transfers, ResultHandler handler) {
  version_ = version;
  transfers_ = std::move(transfers);
  handler_ = std::move(handler);
  start_time_ = environment_.scheduler.get_time();
  acknowledged_byte_count_ = 0;
  post_next_block();
}

void ShardSender::handle_acknowledgement(const BlockAcknowledgement& acknowledgement) {
  unacknowledged_byte_count_ -= acknowledgement.byte_count;
  acknowledged_byte_count_ += acknowledgement.byte_count;
  if (std::exchange(is_window_full_, false)) post_next_block();
}

void ShardSender::handle_batch_result(int source, Outcome failure) {
  add_failure(source, std::move(failure));
  open_destinations_.erase(source);
  finish_if_complete();
}

void ShardSender::post_next_block() {
  environment_.scheduler.post_task([this] { send_next_block(); });
}

void ShardSender::send_next_block() {
  if (transfers_.empty() || result_.failure) return end_batch();
  is_window_full_ = unacknowledged_byte_count_ >= environment_.options.window_size;
  if (is_window_full_) return;
  add_failure(environment_.options.node_index, capture_failure([this] { copy_block(); }));
  post_next_block();
}

void ShardSender::copy_block() {
  const ShardTransfer& transfer = transfers_.front();
  if (!reader_) reader_ = transfer.open_reader();
  const ByteView block = reader_->read_block();
  for (const int destination : transfer.destinations) {
    open_destinations_.insert(destination);
    if (destination == environment_.options.node_index) {
      local_writer_.write_block(destination, transfer.rank, {std::nullopt, block});
    } else {
      const auto [encoding, payload] = encode_block(block);
      unacknowledged_byte_count_ += block.size();
      send_to_peer(environment_.network, destination, ShardBlock{transfer.rank, encoding}, payload);
    }
  }
  if (!reader_->is_at_end()) return;
  result_.digests[transfer.rank] = reader_->get_digest();
  reader_.reset();
  transfers_.pop_front();
}

EncodedBlock ShardSender::encode_block(ByteView block) {
  const Duration elapsed = environment_.scheduler.get_time() - start_time_;
  if (!is_compression_worthwhile(acknowledged_byte_count_, elapsed)) return {std::nullopt, block};
  return compress_block(block, compression_buffer_);
}

// The other destinations are told first, so that they sync while this node does.
void ShardSender::end_batch() {
  transfers_.clear();
  reader_.reset();
  const BatchEnd end{version_, !result_.failure};
  const int node_index = environment_.options.node_index;
  const bool has_local_shards = open_destinations_.erase(node_index) > 0;
  for (const int destination : open_destinations_) send_to_peer(environment_.network, destination, end);
  if (has_local_shards) add_failure(node_index, local_writer_.finish_batch(node_index, end));
  finish_if_complete();
}

void ShardSender::add_failure(int node_index, Outcome failure) {
  merge(result_.failure, name_node(std::move(failure), node_index));
}

void ShardSender::finish_if_complete() {
  if (open_destinations_.empty()) std::exchange(handler_, nullptr)(std::exchange(result_, {}));
}

}  // namespace libra::storage
