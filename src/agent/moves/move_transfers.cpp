#include "agent/moves/move_transfers.h"

namespace libra {
namespace {

constexpr Duration kInvitationInterval = std::chrono::milliseconds(100);

}  // namespace

MoveTransfers::Sending::Sending(MoveTransfers& transfers, Shipment shipment)
    : transfers_(transfers),
      receiver_(shipment.receiver),
      invitation_{shipment.sender,
                  shipment.job_id,
                  shipment.epoch,
                  shipment.move_id,
                  draw_random_id(),
                  ++transfers.transfer_count_,
                  shipment.options.pass == TransferPass::kFinal},
      stall_timeout_(shipment.stall_timeout),
      on_finished_(std::make_shared<decltype(shipment.options.on_finished)>(std::move(shipment.options.on_finished))),
      timer_(transfers.loop_, kInvitationInterval, [this](Duration time) { check_progress(time); }) {
  TransferSender::Options& options = shipment.options;
  options.link = transfers.create_link_config(shipment.job_id, invitation_.channel_id, kTransferSenderIndex, receiver_);
  options.checkpoint_directory = transfers.checkpoint_directory_;
  options.threads = &transfers.threads_;
  options.progress = progress_;
  options.on_finished = [&loop = transfers.loop_, handler = std::weak_ptr(on_finished_)](const std::string& error_text,
                                                                                         bool is_remote) {
    loop.post([=] {
      if (const auto on_finished = handler.lock()) (*on_finished)(error_text, is_remote);
    });
  };
  send_invitation();
  sender_ = transfers.threads_.create_object<TransferSender>(0, std::move(options));
}

bool MoveTransfers::Sending::can_send_files_until(TimePoint deadline) const {
  const TimePoint now = Clock::now();
  if (!progress_->has_reply || now >= deadline) return false;
  const double time_ratio = convert_to_seconds(deadline - start_time_) / convert_to_seconds(now - start_time_);
  return progress_->has_omitted_files || static_cast<double>(progress_->sent_byte_count) * time_ratio >=
                                             static_cast<double>(progress_->file_byte_count);
}

void MoveTransfers::Sending::send_invitation() {
  if (invitation_.is_final) invitation_.frozen_s = convert_to_seconds(transfers_.pause_meter_.get_elapsed_time());
  transfers_.send_notice_(receiver_, invitation_);
}

// During a stall the invitations find out whether the receiver's agent has exited.
void MoveTransfers::Sending::check_progress(Duration observed_time) {
  const std::uint64_t event_count = progress_->event_count;
  stall_time_ = std::exchange(event_count_, event_count) == event_count ? stall_time_ + observed_time : Duration();
  if (!progress_->has_reply || stall_time_ > Duration()) send_invitation();
  const std::uint64_t refusal_count = transfers_.refusal_counts_[resolve_address(receiver_.address)];
  if (stall_time_ == Duration()) refusal_count_ = refusal_count;
  const auto on_finished = on_finished_;
  if (refusal_count > refusal_count_) return (*on_finished)("it refuses connections", true);
  if (stall_time_ >= stall_timeout_)
    (*on_finished)(format_text("the transfer has stalled for {:.1f} s", convert_to_seconds(stall_time_)), true);
}

MoveTransfers::MoveTransfers(EventLoop& loop, const JobDescription& job, Listener& listener, PauseMeter& pause_meter,
                             NoticeSender send_notice)
    : loop_(loop),
      checkpoint_directory_(job.checkpoint_directory),
      listener_(listener),
      pause_meter_(pause_meter),
      send_notice_(std::move(send_notice)) {}

// Without a receiver, the sender names a stall.
void MoveTransfers::handle_invitation(const TransferInvitation& invitation) {
  std::uint64_t& number = invitation_numbers_[invitation.sender.incarnation];
  if (invitation.number <= number) return;
  number = invitation.number;
  HeldMove& move = moves_[invitation.move_id];
  std::shared_ptr<void>& receiver = move.receivers[invitation.sender.incarnation];
  receiver.reset();
  if (invitation.is_final) pause_meter_.end_phase(PausePhase::kCopy);
  const auto hold_received_nodes = [this, id = invitation.move_id](MovedNodes nodes) {
    loop_.post([this, id, nodes = std::make_shared<MovedNodes>(std::move(nodes))] {
      pause_meter_.end_phase(PausePhase::kTransfer);
      if (moves_.contains(id)) hold_nodes(id, std::move(*nodes));
    });
  };
  const auto reserve_memory = [this, id = invitation.move_id,
                               sender = invitation.sender.incarnation](std::uint64_t byte_count) {
    loop_.post(
        [=, this] { moves_.contains(id) ? void(moves_[id].memory_reserves.try_emplace(sender, byte_count)) : void(); });
  };
  storage::capture_failure([&] {
    receiver = threads_.create_object<TransferReceiver>(
        0, TransferReceiver::Options{
               create_link_config(invitation.job_id, invitation.channel_id, kTransferReceiverIndex, invitation.sender),
               &threads_, checkpoint_directory_, move.prepared_files, reserve_memory, hold_received_nodes});
  });
}

void MoveTransfers::hold_nodes(std::uint64_t move_id, MovedNodes nodes) {
  for (auto& [first_rank, node] : nodes) moves_[move_id].nodes[first_rank] = std::move(node);
}

void MoveTransfers::release_memory(std::uint64_t move_id) {
  for (auto& [sender, reserve] : moves_[move_id].memory_reserves) reserve.start_release();
}

void MoveTransfers::drop_move(std::uint64_t move_id) {
  if (auto entry = moves_.extract(move_id)) discard_move(std::move(entry.mapped()));
}

void MoveTransfers::drop_other_moves(std::uint64_t kept_move_id) {
  for (auto& [id, move] : std::exchange(moves_, {})) {
    if (id == kept_move_id) moves_[id] = {std::move(move.nodes), std::move(move.memory_reserves)};
    discard_move(std::move(move));
  }
}

// Freeing gigabytes would delay the release of the ranks, and heartbeats.
void MoveTransfers::discard_move(HeldMove move) {
  struct Garbage {
    Garbage(EventLoop&, HeldMove held_move) : move(std::move(held_move)) {}
    HeldMove move;
  };
  move.receivers.clear();
  storage::capture_failure([&] { threads_.create_object<Garbage>(0, std::move(move)); });
}

LinkSetConfig MoveTransfers::create_link_config(std::uint64_t job_id, std::uint64_t channel_id, int own_index,
                                                const Member& peer) const {
  const Address peer_address = resolve_address(peer.address);
  return {&listener_, {Plane::kMoveTransfer, job_id, channel_id}, own_index, {peer_address, peer_address}};
}

}  // namespace libra
