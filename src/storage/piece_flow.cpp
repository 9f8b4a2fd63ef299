#include "storage/piece_flow.h"

#include <algorithm>
#include <ranges>

namespace libra::storage {

void PieceFlow::set_pace(Pace pace) {
  pace_ = pace;
  if (pace == Pace::kPaused) return;
  for (const auto& [source, byte_count] : std::exchange(withheld_byte_counts_, {}))
    acknowledge_piece(source, byte_count);
  for (const int holder : holders_ | std::views::keys) transmit_queued_pieces(holder);
  for (auto& task : std::exchange(paused_tasks_, {})) post_paced_task(std::move(task));
}

void PieceFlow::post_paced_task(std::function<void()> task) {
  pace_ == Pace::kPaused ? paused_tasks_.push_back(std::move(task)) : environment_.scheduler.post_task(std::move(task));
}

bool PieceFlow::has_capacity(int holder) const {
  const auto entry = holders_.find(holder);
  const std::uint64_t limit = (pace_ == Pace::kFullSpeed ? 1 : 2) * environment_.options.window_size;
  return entry == holders_.end() || entry->second.unacknowledged_byte_count + entry->second.queued_byte_count < limit;
}

bool PieceFlow::has_queued_pieces() const {
  return std::ranges::any_of(holders_, [](const auto& entry) { return !entry.second.queue.empty(); });
}

void PieceFlow::send_piece(int holder, const FileId& file, ByteView piece) {
  Holder& state = holders_[holder];
  if (state.queue.empty() && may_transmit(state)) return transmit_piece(holder, file, piece);
  state.queue.push_back({file});
  if (!recycled_buffers_.empty()) {
    state.queue.back().bytes = std::move(recycled_buffers_.back());
    recycled_buffers_.pop_back();
  }
  state.queue.back().bytes.assign(piece.begin(), piece.end());
  state.queued_byte_count += piece.size();
}

// One may arrive between the end of a batch and its result.
void PieceFlow::handle_acknowledgement(int holder, const PieceAcknowledgement& acknowledgement) {
  if (!holders_.contains(holder)) return;
  holders_[holder].unacknowledged_byte_count -= acknowledgement.byte_count;
  holders_[holder].is_paused = acknowledgement.is_paused;
  transmit_queued_pieces(holder);
}

std::set<int> PieceFlow::end_batch() {
  holders_.clear();
  recycled_buffers_.clear();
  return std::exchange(reached_holders_, {});
}

void PieceFlow::acknowledge_piece(int source, std::uint64_t byte_count) {
  if (pace_ != Pace::kPaused) return send_to_peer(environment_.network, source, PieceAcknowledgement{byte_count});
  if (!withheld_byte_counts_.contains(source))
    send_to_peer(environment_.network, source, PieceAcknowledgement{.is_paused = true});
  withheld_byte_counts_[source] += byte_count;
}

bool PieceFlow::may_transmit(const Holder& holder) const {
  if (pace_ == Pace::kFullSpeed) return holder.unacknowledged_byte_count < environment_.options.window_size;
  return pace_ == Pace::kLimited && holder.unacknowledged_byte_count == 0;
}

void PieceFlow::transmit_piece(int holder, const FileId& file, ByteView piece) {
  holders_[holder].unacknowledged_byte_count += piece.size();
  reached_holders_.insert(holder);
  send_to_peer(environment_.network, holder, FragmentPiece{file}, piece);
}

void PieceFlow::transmit_queued_pieces(int holder) {
  for (Holder& state = holders_[holder]; !state.queue.empty() && may_transmit(state); state.queue.pop_front()) {
    QueuedPiece& piece = state.queue.front();
    transmit_piece(holder, piece.file, piece.bytes);
    state.queued_byte_count -= piece.bytes.size();
    recycled_buffers_.push_back(std::move(piece.bytes));
  }
}

}  // namespace libra::storage
