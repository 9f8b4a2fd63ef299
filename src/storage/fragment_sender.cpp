#include "storage/fragment_sender.h"

#include <algorithm>

namespace libra::storage {

void merge(BatchReport& report, BatchReport other) {
  merge(report.failure, std::move(other.failure));
  report.digests.merge(other.digests);
  report.fragment_sets.merge(other.fragment_sets);
}

FragmentSender::FragmentSender(const Environment& environment, const NodeStore& store, BatchWriter& local_writer)
    : environment_(environment),
      store_(store),
      local_writer_(local_writer),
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
  post_next_block();
}

void FragmentSender::handle_acknowledgement(int holder, const PieceAcknowledgement& acknowledgement) {
  unwritten_byte_counts_[holder] -= acknowledgement.byte_count;
  if (std::exchange(is_waiting_for_window_, false)) post_next_block();
}

void FragmentSender::handle_batch_result(int holder, Outcome failure) {
  merge(report_.failure, std::move(failure));
  unwritten_byte_counts_.erase(holder);
  finish_if_complete();
}

void FragmentSender::post_next_block() {
  environment_.scheduler.post_task([this] { send_next_block(); });
}

void FragmentSender::send_next_block() {
  if (batch_.shards.empty() || report_.failure) return end_batch();
  is_waiting_for_window_ = is_window_full();
  if (is_waiting_for_window_) return;
  report_.failure = environment_.run_locally([this] { copy_block(); });
  post_next_block();
}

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
  unwritten_byte_counts_[holders_[fragment_index]] += piece.size();
  send_to_peer(environment_.network, holders_[fragment_index],
               FragmentPiece{{first_rank_, fragment_index, batch_.layer}}, piece);
}

bool FragmentSender::is_window_full() const {
  return std::ranges::any_of(unwritten_byte_counts_,
                             [this](const auto& entry) { return entry.second >= environment_.options.window_size; });
}

// The holders are told first, so that they sync while this node does.
void FragmentSender::end_batch() {
  batch_.shards.clear();
  reader_.reset();
  encoder_.reset();
  const BatchEnd end{batch_.version, !report_.failure};
  for (const auto& [holder, byte_count] : unwritten_byte_counts_) send_to_peer(environment_.network, holder, end);
  merge(report_.failure, local_writer_.finish_batch(environment_.options.node_index, end));
  finish_if_complete();
}

void FragmentSender::finish_if_complete() {
  if (unwritten_byte_counts_.empty()) std::exchange(handler_, nullptr)(std::exchange(report_, {}));
}

}  // namespace libra::storage
