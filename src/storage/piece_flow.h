// The flow control of fragment pieces between this node and all others, in both directions.
//
// A holder acknowledges a piece once it has written it, unless its pace is Pace::kPaused. Receiving costs processor
// time in the kernel whatever the priority of the reader, so only a missing acknowledgement protects a busy holder.
// A piece that may not leave yet waits in a queue per holder, so the other holders get theirs meanwhile.
//
// Invariant: a caller that respects has_capacity() has at most options.window_size bytes and two pieces in flight per
// holder, and twice as many bytes in flight or queued.
#pragma once

#include <deque>
#include <map>

#include "storage/pace.h"
#include "storage/peer_messages.h"

namespace libra::storage {

class PieceFlow {
 public:
  explicit PieceFlow(const Environment& environment) : environment_(environment) {}

  void set_pace(Pace pace);
  Pace get_pace() const { return pace_; }
  // As Scheduler::post_task, but not while the pace is Pace::kPaused.
  void post_paced_task(std::function<void()> task);

  // The sender's side.
  bool has_capacity(int holder) const;
  bool is_paused(int holder) const { return holders_.contains(holder) && holders_.at(holder).is_paused; }
  bool has_queued_pieces() const;
  void send_piece(int holder, const FileId& file, ByteView piece);
  void handle_acknowledgement(int holder, const PieceAcknowledgement& acknowledgement);
  // Drops the queued pieces, and returns the holders that have got any piece of the batch.
  std::set<int> end_batch();

  // The holder's side.
  void acknowledge_piece(int source, std::uint64_t byte_count);
  // The result of a batch stands for its missing acknowledgements.
  void handle_batch_end(int source) { withheld_byte_counts_.erase(source); }

 private:
  struct QueuedPiece {
    FileId file;
    Bytes bytes;
  };

  struct Holder {
    std::uint64_t unacknowledged_byte_count = 0;
    std::uint64_t queued_byte_count = 0;
    std::deque<QueuedPiece> queue;
    bool is_paused = false;
  };

  bool may_transmit(const Holder& holder) const;
  void transmit_piece(int holder, const FileId& file, ByteView piece);
  void transmit_queued_pieces(int holder);

  const Environment& environment_;
  Pace pace_ = Pace::kFullSpeed;
  std::vector<std::function<void()>> paused_tasks_;
  std::map<int, Holder> holders_;  // of the current batch
  std::set<int> reached_holders_;
  std::vector<Bytes> recycled_buffers_;
  std::map<int, std::uint64_t> withheld_byte_counts_;  // by source
};

}  // namespace libra::storage
