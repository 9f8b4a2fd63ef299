#include "storage/fragment_sender.h"

#include <algorithm>

namespace libra::storage {

void merge(BatchReport& report, BatchReport other) {
  merge(report.failure, std::move(other.failure));
  report.digests.merge(other.digests);
  report.fragment_sets.merge(other.fragment_sets);
  report.has_skipped_holders |= other.has_skipped_holders;
}

void FragmentSender::start_batch(ShardBatch batch, ReportHandler handler) {
  batch_ = std::move(batch);
  handler_ = std::move(handler);
  first_rank_ = environment_.options.get_first_rank() + batch_.first_local_index;
  shard_index_ = 0;
  start_time_ = environment_.scheduler.get_time();
  read_byte_count_ = 0;
  const RedundancyLayout layout = environment_.options.get_layout();
  const int node_index = environment_.options.node_index;
  holders_ = batch_.shards.empty() ? std::vector<int>() : layout.list_holders(node_index, batch_.holder_positions);
  piece_counts_.assign(holders_.size(), 0);
  if (!holders_.empty()) {
    encoder_.emplace(layout.get_data_count(node_index, batch_.holder_positions), holders_.size(), batch_.block_size,
                     std::bind_front(&FragmentSender::offer_piece, this));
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
  if (!report_.failure) report_.failure = environment_.run_locally(batch_.check_is_needed);
  if (report_.failure || has_sent_all_pieces()) return end_batch();
  const std::optional<int> lagging_index = select_lagging_fragment();
  is_waiting_for_flow_ = flow_.get_pace() == Pace::kPaused || (!lagging_index && !can_copy_block());
  if (is_waiting_for_flow_) return;
  report_.failure =
      environment_.run_locally([&] { lagging_index ? send_recomputed_piece(*lagging_index) : copy_block(); });
  post_next_step();
}

bool FragmentSender::has_sent_all_pieces() const {
  return shard_index_ == std::ssize(batch_.shards) && !flow_.has_queued_pieces() &&
         (!encoder_ || std::ranges::min(piece_counts_) == encoder_->get_stripe_count());
}

// Of those whose holder can take a piece, the one that lags most.
std::optional<int> FragmentSender::select_lagging_fragment() const {
  std::optional<int> selected_index;
  for (int index = 0; index < std::ssize(holders_); ++index) {
    if (is_lagging(index) && flow_.has_capacity(holders_[index]) &&
        (!selected_index || piece_counts_[index] < piece_counts_[*selected_index]))
      selected_index = index;
  }
  return selected_index;
}

// A stripe that no holder takes would only be encoded twice.
bool FragmentSender::can_copy_block() const {
  bool has_receiver = holders_.empty();
  for (int index = 0; index < std::ssize(holders_); ++index) {
    if (is_lagging(index)) continue;
    const bool has_capacity = flow_.has_capacity(holders_[index]);
    if (!has_capacity && !flow_.is_paused(holders_[index])) return false;
    has_receiver |= has_capacity;
  }
  return has_receiver && shard_index_ < std::ssize(batch_.shards);
}

// One thread takes each block through all stages while it is in the cache (journal/save-pipeline.md).
void FragmentSender::copy_block() {
  if (!reader_) {
    reader_ = batch_.shards[shard_index_]();
    if (encoder_) encoder_->begin_shard();
  }
  const ByteView block = reader_->is_at_end() ? ByteView() : reader_->read_block();
  const Duration elapsed = environment_.scheduler.get_time() - start_time_;
  if (encoder_) encoder_->append_block(block, is_compression_worthwhile(read_byte_count_, elapsed));
  const int rank = first_rank_ + shard_index_;
  if (batch_.should_write_shards)
    local_writer_.append_bytes(environment_.options.node_index, {.rank = rank, .layer = batch_.layer}, block);
  read_byte_count_ += block.size();
  if (!reader_->is_at_end()) return;
  report_.digests[rank] = reader_->get_digest();
  reader_.reset();
  if (++shard_index_ < std::ssize(batch_.shards) || !encoder_) return;
  FragmentSet& set = report_.fragment_sets[first_rank_] = encoder_->finish(local_writer_.get_generation());
  set.holder_positions = batch_.holder_positions;
  set.lane_index = batch_.lane_index;
}

void FragmentSender::send_recomputed_piece(int fragment_index) {
  const auto load_block = [this](int shard_index, std::uint64_t block_index) {
    if (!recomputation_reader_ || recomputation_reader_->first != shard_index)
      recomputation_reader_.emplace(shard_index, batch_.shards[shard_index]());
    return recomputation_reader_->second.read_block_at(block_index);
  };
  send_piece(fragment_index, encoder_->recompute_piece(fragment_index, piece_counts_[fragment_index], load_block));
}

void FragmentSender::offer_piece(int fragment_index, ByteView piece) {
  const int holder = holders_[fragment_index];
  if (!is_lagging(fragment_index) && (flow_.has_capacity(holder) || !flow_.is_paused(holder)))
    send_piece(fragment_index, piece);
}

void FragmentSender::send_piece(int fragment_index, ByteView piece) {
  ++piece_counts_[fragment_index];
  flow_.send_piece(holders_[fragment_index], {first_rank_, fragment_index, batch_.layer}, piece);
}

// The holders are told first, so that they sync while this node does.
void FragmentSender::end_batch() {
  batch_.shards.clear();
  reader_.reset();
  recomputation_reader_.reset();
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
