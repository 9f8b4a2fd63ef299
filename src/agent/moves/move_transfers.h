// The transfers of one agent, in both directions, and the images that it holds for a move. Use it on the control
// thread.
#pragma once

#include "agent/job_description.h"
#include "agent/moves/move_notices.h"
#include "agent/moves/pause_meter.h"
#include "agent/moves/transfer_receiver.h"
#include "agent/moves/transfer_sender.h"
#include "agent/resources/memory_reserve.h"
#include "process/observer_timer.h"

namespace libra {

class MoveTransfers {
 public:
  using NoticeSender = std::function<void(const Member& recipient, const MoveNotice&)>;

  struct Shipment {
    Member sender;
    Member receiver;
    std::uint64_t job_id = 0;
    std::uint64_t epoch = 0;
    std::uint64_t move_id = 0;
    TransferSender::Options options;  // without the link, the threads, the directory and the progress
    Duration stall_timeout{};
  };

  // A transfer runs for as long as this exists. Its handler runs on the control loop, and may destroy it.
  class Sending {
   public:
    Sending(MoveTransfers& transfers, Shipment shipment);

    const TransferProgress& get_progress() const { return *progress_; }
    // Not for the final pass, which then sends the remaining pages.
    void skip_pages() { progress_->should_skip_pages = true; }
    // Whether the files will have been sent or omitted by then, at the rate so far.
    bool can_send_files_until(TimePoint deadline) const;

   private:
    void send_invitation();
    void check_progress(Duration observed_time);

    MoveTransfers& transfers_;
    Member receiver_;
    TransferInvitation invitation_;
    Duration stall_timeout_;
    TimePoint start_time_ = Clock::now();
    std::shared_ptr<decltype(TransferSender::Options::on_finished)> on_finished_;
    std::shared_ptr<TransferProgress> progress_ = std::make_shared<TransferProgress>();
    std::uint64_t refusal_count_ = transfers_.refusal_counts_[resolve_address(receiver_.address)];
    std::uint64_t event_count_ = 0;
    Duration stall_time_{};
    std::shared_ptr<void> sender_;
    ObserverTimer timer_;
  };

  MoveTransfers(EventLoop& loop, const JobDescription& job, Listener& listener, PauseMeter& pause_meter,
                NoticeSender send_notice);

  void handle_invitation(const TransferInvitation& invitation);
  void handle_connection_refused(const Address& address) { ++refusal_counts_[address]; }
  void hold_nodes(std::uint64_t move_id, MovedNodes nodes);
  const MovedNodes& get_nodes(std::uint64_t move_id) { return moves_[move_id].nodes; }
  // Call it just before the ranks are restored.
  void release_memory(std::uint64_t move_id);
  void drop_move(std::uint64_t move_id);
  // Ends all incoming transfers. 0 keeps no move.
  void drop_other_moves(std::uint64_t kept_move_id);

 private:
  struct HeldMove {
    MovedNodes nodes;
    std::map<std::uint64_t, MemoryReserve> memory_reserves;  // for the ranks of each sender
    std::shared_ptr<PreparedFiles> prepared_files = std::make_shared<PreparedFiles>();
    std::map<std::uint64_t, std::shared_ptr<void>> receivers;  // by the sender's incarnation
  };

  void discard_move(HeldMove move);
  LinkSetConfig create_link_config(std::uint64_t job_id, std::uint64_t channel_id, int own_index,
                                   const Member& peer) const;

  EventLoop& loop_;
  std::string checkpoint_directory_;
  Listener& listener_;
  PauseMeter& pause_meter_;
  NoticeSender send_notice_;
  std::uint64_t transfer_count_ = 0;
  std::map<std::uint64_t, std::uint64_t> invitation_numbers_;  // the last one of each sender, by its incarnation
  std::map<Address, std::uint64_t> refusal_counts_;
  TransferThreads threads_;
  std::map<std::uint64_t, HeldMove> moves_;  // by id
};

}  // namespace libra
