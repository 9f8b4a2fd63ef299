#include "storage/fragment_sender.h"

#include <algorithm>
#include <ranges>

namespace libra::storage {
namespace {

constexpr int kStageCount = 3;
constexpr std::size_t kBlocksPerParallelStep = 8;

}  // namespace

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
  start_time_ = environment_.scheduler.get_time();
  encoded_byte_count_ = 0;
  if (!holders_.empty() && !batch_.shards.empty()) {
    encoder_.emplace(environment_.options.get_layout().get_data_count(environment_.options.node_index), holders_.size(),
                     batch_.block_size, std::bind_front(&FragmentSender::send_piece, this));
  }
  reader_ = BatchReader(std::exchange(batch_.shards, {}), first_rank_);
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
  const bool is_encoded = reader_.is_at_end() && blocks_.empty();
  is_waiting_for_flow_ = is_encoded ? flow_.has_queued_pieces() : !flow_.has_capacity();
  if (is_waiting_for_flow_) return;
  if (is_encoded) return end_batch();
  report_.failure = environment_.run_locally([this] { copy_blocks(); });
  post_next_step();
}

// One thread takes each block through all stages while it is in the cache.
void FragmentSender::copy_blocks() {
  const int thread_count = environment_.scheduler.get_thread_count();
  const bool is_parallel = thread_count > 1 && flow_.get_pace() == Pace::kFullSpeed &&
                           encoded_byte_count_ >= kMinParallelBlockCount * batch_.block_size;
  std::vector<ShardBlock> new_blocks;
  if (!is_parallel && blocks_.empty()) blocks_.push_back(reader_.read_block());
  const bool should_read = is_parallel && blocks_.size() <= kBlocksPerParallelStep;
  std::size_t encoded_count = 0;
  environment_.scheduler.run_in_parallel(kStageCount, is_parallel ? thread_count : 1, [&](int stage) {
    if (stage == 0) encoded_count = encode_blocks();
    if (stage == 1) write_blocks();
    while (stage == 2 && should_read && new_blocks.size() < kBlocksPerParallelStep && !reader_.is_at_end())
      new_blocks.push_back(reader_.read_block());
  });
  written_count_ = blocks_.size() - encoded_count;
  for (; encoded_count > 0; --encoded_count, blocks_.pop_front()) reader_.recycle_block(std::move(blocks_.front()));
  std::ranges::move(new_blocks, std::back_inserter(blocks_));
  if (encoder_ && reader_.is_at_end() && blocks_.empty())
    report_.fragment_sets[first_rank_] = encoder_->finish(store_.get_attempt().generation);
}

void FragmentSender::write_blocks() {
  if (!batch_.should_write_shards) return;
  for (const ShardBlock& block : blocks_ | std::views::drop(written_count_))
    local_writer_.append_bytes(environment_.options.node_index, {.rank = block.rank, .layer = batch_.layer},
                               block.bytes);
}

// Returns the number of blocks for which the flow had capacity.
std::size_t FragmentSender::encode_blocks() {
  const bool should_compress =
      is_compression_worthwhile(encoded_byte_count_, environment_.scheduler.get_time() - start_time_);
  std::size_t count = 0;
  for (; count < blocks_.size() && flow_.has_capacity(); ++count) {
    const ShardBlock& block = blocks_[count];
    if (encoder_ && block.is_first) encoder_->begin_shard();
    if (encoder_) encoder_->append_block(block.bytes, should_compress);
    encoded_byte_count_ += block.bytes.size();
  }
  return count;
}

void FragmentSender::send_piece(int fragment_index, ByteView piece) {
  flow_.send_piece(holders_[fragment_index], {first_rank_, fragment_index, batch_.layer}, piece);
}

// The holders are told first, so that they sync while this node does.
void FragmentSender::end_batch() {
  report_.digests = std::exchange(reader_, {}).get_digests();
  blocks_.clear();
  written_count_ = 0;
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
