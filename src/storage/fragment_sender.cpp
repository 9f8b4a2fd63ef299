#include "storage/fragment_sender.h"

namespace libra::storage {

void merge(BatchReport& report, BatchReport other) {
  merge(report.failure, std::move(other.failure));
  report.digests.merge(other.digests);
  report.fragment_sets.merge(other.fragment_sets);
}

FragmentSender::FragmentSender(const Environment& environment, const NodeStore& store, BatchWriter& local_writer,
                               PieceFlow& flow)
    : environment_(environment),
      store_(store),
      local_writer_(local_writer),
      flow_(flow),
      first_rank_(environment.options.placement.get_first_rank(environment.options.node_index)),
      holders_(environment.options.get_layout().list_holders(environment.options.node_index)) {}

void FragmentSender::start_batch(ShardBatch batch, ReportHandler handler) {
  batch_ = std::move(batch);
  handler_ = std::move(handler);
  rank_ = first_rank_;
  start_time_ = environment_.scheduler.get_time();
  read_byte_count_ = 0;
  if (!holders_.empty() && !batch_.shards.empty()) {
    encoder_.emplace(environment_.options.get_layout().get_data_count(environment_.options.node_index), holders_.size(),
                     batch_.block_size, std::bind_front(&FragmentSender::send_piece, this));
  }
  post_next_step();
}

void FragmentSender::resume_if_waiting() {
  if (std::exchange(is_waiting_for_flow_, false)) post_next_step();
}

void FragmentSender::handle_batch_result(int node_index, Outcome failure) {
  merge(report_.failure, std::move(failure));
  syncing_nodes_.erase(node_index);
  if (syncing_nodes_.empty()) std::exchange(handler_, nullptr)(std::exchange(report_, {}));
}

void FragmentSender::post_next_step() {
  environment_.scheduler.post_task([this] { run_next_step(); });
}

void FragmentSender::run_next_step() {
  if (report_.failure) return end_batch();
  const bool is_encoded = batch_.shards.empty();
  is_waiting_for_flow_ = is_encoded ? flow_.has_queued_pieces() : !flow_.has_capacity();
  if (is_waiting_for_flow_) return;
  if (is_encoded) return end_batch();
  report_.failure = environment_.run_locally([this] { copy_block(); });
  post_next_step();
}

// One thread takes each block through all stages while it is in the cache (journal/save-pipeline.md).
void FragmentSender::copy_block() {
  if (!reader_) {
    reader_ = batch_.shards.front()();
    if (encoder_) encoder_->begin_shard();
  }
  const ByteView block = reader_->is_at_end() ? ByteView() : reader_->read_block();
  const Duration elapsed = environment_.scheduler.get_time() - start_time_;
  if (encoder_) encoder_->append_block(block, is_compression_worthwhile(read_byte_count_, elapsed));
  if (batch_.should_write_shards)
    local_writer_.append_bytes(environment_.options.node_index, {.rank = rank_, .layer = batch_.layer}, block);
  read_byte_count_ += block.size();
  if (!reader_->is_at_end()) return;
  report_.digests[rank_++] = reader_->get_digest();
  reader_.reset();
  batch_.shards.pop_front();
  if (encoder_ && batch_.shards.empty())
    report_.fragment_sets[first_rank_] = encoder_->finish(store_.get_attempt().generation);
}

void FragmentSender::send_piece(int fragment_index, ByteView piece) {
  flow_.send_piece(holders_[fragment_index], {first_rank_, fragment_index, batch_.layer}, piece);
}

// The holders are told first, so that they sync while this node does.
void FragmentSender::end_batch() {
  batch_.shards.clear();
  reader_.reset();
  encoder_.reset();
  const BatchEnd end{batch_.version, !report_.failure};
  syncing_nodes_ = flow_.end_batch();
  for (const int holder : syncing_nodes_) send_to_peer(environment_.network, holder, end);
  const int node_index = environment_.options.node_index;
  syncing_nodes_.insert(node_index);
  local_writer_.post_batch_end(node_index, end,
                               std::bind_front(&FragmentSender::handle_batch_result, this, node_index));
}

}  // namespace libra::storage
