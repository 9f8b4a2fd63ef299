#include "membership/lifecycle.h"

#include <utility>

#include "membership/move_planner.h"
#include "membership/overlay.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

constexpr int kPeerAddressCount = 4;

std::vector<std::string> sample_addresses(const View& view, int first_index) {
  const int member_count = view.get_member_count();
  const int address_count = std::min(kPeerAddressCount, member_count);
  std::vector<std::string> addresses;
  addresses.reserve(address_count);
  for (int part = 0; part < address_count; ++part) {
    addresses.push_back(view.get_member((first_index + part * member_count / address_count) % member_count).address);
  }
  return addresses;
}

}  // namespace

void Lifecycle::start(ByteView record) {
  acceptor_.load_record(record);
  // Outside join mode they belong to an ended job, and a relay or the launcher of this one may have their ports.
  start_joining(runtime_.options.can_hosts_rejoin ? acceptor_.get_record().peer_addresses : std::vector<std::string>());
}

void Lifecycle::handle_tick() {
  requesters_.remove_expired();
  if (shutdown_) {
    shutdown_->handle_tick();
  } else if (epoch_) {
    epoch_->handle_tick();
    non_members_.handle_tick();
    if (const auto outcome = epoch_->check_spare_timeout()) {
      requesters_.reject_all({*outcome});
      shut_down({*outcome}, true);
    }
  } else if (joiner_) {
    joiner_->handle_tick();
    if (const auto outcome = joiner_->check_timeout()) {
      if (runtime_.options.slot == 0 && runtime_.get_header().job_id == 0 && !joiner_->belongs_to_past_job())
        requesters_.reject_all({*outcome});
      shut_down({*outcome}, true);
    } else {
      check_for_next_job();
    }
  }
}

void Lifecycle::handle_message(Message message) {
  const Header& header = message.header;
  const Member& self = runtime_.get_self();
  const bool has_same_parameters = header.parameter_digest == runtime_.options.parameter_digest;
  if (has_same_parameters) runtime_.record_epochs(message);
  const auto* past_end = std::get_if<PastJobEnd>(&message.payload);
  if (const PastJobEnd* sender_end = acceptor_.find_past_job(header); sender_end != nullptr && past_end == nullptr) {
    runtime_.send(header.sender, *sender_end);
  } else if (header.recipient != 0 && header.recipient != self.incarnation) {
    handle_misaddressed_message(message);
  } else if (shutdown_) {
    if (!copy_wait_ || !copy_wait_->handle_message(runtime_, message)) shutdown_->handle_message(message);
  } else if (const auto* request = std::get_if<JoinRequest>(&message.payload)) {
    handle_join_request(header, *request);
  } else if (const auto* rejection = std::get_if<Rejection>(&message.payload)) {
    if (joiner_) handle_rejection(header, *rejection);
  } else if (const auto* reuse = std::get_if<AddressReused>(&message.payload)) {
    handle_address_reuse(header.sender, *reuse);
  } else if (past_end != nullptr) {
    if (past_end->job_id != runtime_.get_header().job_id) return;
    handle_job_end({.job_id = past_end->job_id, .epoch = past_end->epoch, .sender = header.sender},
                   {past_end->outcome, EndScope::kJob});
  } else if (!has_same_parameters) {
    return;
  } else if (const auto* direct = std::get_if<DirectNotice>(&message.payload)) {
    runtime_.host.deliver_notice(direct->notice);
  } else if (const auto* conflict = std::get_if<SlotConflict>(&message.payload)) {
    runtime_.send(conflict->requester, Rejection{describe_duplicate_slot(self), true});
  } else if (auto* view = std::get_if<View>(&message.payload)) {
    handle_view(std::move(*view));
  } else if (const auto* vote_request = std::get_if<VoteRequest>(&message.payload)) {
    acceptor_.handle_request(header, *vote_request);
  } else if (const auto* end = std::get_if<JobEnd>(&message.payload)) {
    handle_job_end(header, *end);
  } else if (epoch_) {
    handle_epoch_message(std::move(message));
  } else if (const auto* reply = std::get_if<JoinReply>(&message.payload)) {
    if (joiner_) handle_join_reply(header, *reply);
  } else if (std::holds_alternative<Poll>(message.payload) && move_view_ &&
             header.job_id == move_view_->roster.job_id && header.epoch < move_view_->roster.epoch) {
    runtime_.send(header.sender, *move_view_);
  }
}

void Lifecycle::handle_connection_refused(const std::string& address, RefusalKind kind) {
  if (shutdown_) return shutdown_->remove_neighbor(address);
  if (kind != RefusalKind::kUnverified) non_members_.remove_member(address);
  const auto index = epoch_ ? epoch_->get_view().find_member(&Member::address, address) : std::nullopt;
  if (!index || *index == runtime_.get_header().sender_index) return;
  const bool is_on_this_host = epoch_->get_view().get_member(*index).host_id == runtime_.options.host_id;
  if (kind == RefusalKind::kExit || (kind == RefusalKind::kLocal && is_on_this_host)) {
    epoch_->handle_member_exit(*index);
  } else {
    epoch_->handle_refusal(*index);
  }
}

// A rerun can accept a plan that still has its predecessor, whose vote it then continues in the next epoch too.
void Lifecycle::handle_record_persisted() {
  acceptor_.handle_record_persisted();
  if (joiner_) joiner_->set_claim(acceptor_.create_claim());
}

void Lifecycle::report_cause(StopCause cause) {
  if (shutdown_) return;
  const bool is_interrupt = cause.kind == StopKind::kInterrupt;
  if (!epoch_) {
    if (is_interrupt) shut_down({{cause.exit_status, cause.text}}, true);
  } else if (is_interrupt || !epoch_->get_stop_state().cause) {
    epoch_->merge_stop_state({std::move(cause)});
  }
}

void Lifecycle::report_failed_ranks(const std::vector<int>& ranks) {
  if (epoch_ && !shutdown_) epoch_->merge_stop_state({.failed_ranks = RankSet(ranks)});
}

void Lifecycle::report_blocked_link(std::uint64_t epoch, int node_index, Duration blocked_time) {
  if (epoch_ && epoch_->get_view().roster.epoch == epoch) epoch_->record_blockage(node_index, blocked_time);
}

void Lifecycle::report_checkpoint(const CheckpointSummary& checkpoint) {
  if (epoch_) epoch_->merge_stop_state({.checkpoint = checkpoint});
}

void Lifecycle::report_input(const InputSummary& input) {
  if (epoch_) epoch_->merge_stop_state({.input = input});
}

void Lifecycle::report_deadlock() {
  if (epoch_ && !epoch_->get_stop_state().cause) epoch_->merge_stop_state({.has_deadlock = true});
}

void Lifecycle::handle_attempt_ended(AttemptResult result) {
  attempt_.mark_ended();
  if (epoch_) {
    epoch_->handle_attempt_ended(std::move(result));
  } else if (!shutdown_) {
    start_joining(peer_addresses_);
  }
}

void Lifecycle::broadcast_notice(Bytes notice) {
  if (epoch_) epoch_->broadcast_notice(std::move(notice));
}

std::vector<Member> Lifecycle::list_standbys() const {
  if (!epoch_) return {};
  return membership::list_standbys(runtime_.options, epoch_->get_view(), epoch_->get_stop_state(), requesters_);
}

Move Lifecycle::plan_move(const MoveRequest& request, const MoveConditions& conditions) {
  if (!epoch_) throw_error(ErrorClass::kOther, "the job is ending or restarting");
  Move move = membership::plan_move(runtime_.options, epoch_->get_view(), epoch_->get_stop_state(), requesters_,
                                    request, conditions);
  move.id = runtime_.draw_id();
  return move;
}

void Lifecycle::report_move_destinations(const Move& move) {
  StopState state;
  for (const auto& [number, member] : move.change.replacements) state.move_destinations.emplace(member.slot, number);
  if (epoch_) epoch_->merge_stop_state(state);
}

bool Lifecycle::end_job_if_complete() {
  if (should_join_next_job_) {
    runtime_.host.join_next_job();
    return true;
  }
  if (!shutdown_) return false;
  // The last copy starts on all nodes together, also while some of them await a silent neighbor.
  const bool can_report = shutdown_->is_complete() || runtime_.options.needs_all_nodes_at_end;
  if (can_report && !std::exchange(has_reported_outcome_, true)) shutdown_->end_job();
  return shutdown_->is_complete() && !copy_wait_;
}

void Lifecycle::report_last_copy(const std::string& error_text) {
  if (!copy_wait_) return;
  CopyWait wait = *std::exchange(copy_wait_, std::nullopt);
  if (!error_text.empty()) wait.end.outcome = {1, error_text};
  acceptor_.record_job_end({runtime_.get_header().job_id, runtime_.get_header().epoch, wait.end.outcome});
  for (const Member& recipient : wait.recipients) runtime_.send(recipient, wait.end);
  shut_down(wait.end, false, std::move(wait.live_recipients));
}

void Lifecycle::handle_join_request(const Header& header, const JoinRequest& request) {
  const JobOptions& options = runtime_.options;
  const Member& sender = header.sender;
  const bool is_of_other_job = header.job_id != 0 && header.job_id != runtime_.get_header().job_id;
  if (sender == runtime_.get_self()) return joiner_ ? joiner_->handle_request(sender, request) : void();
  if (header.parameter_digest != options.parameter_digest || sender.slot < 0 ||
      (sender.slot >= options.get_slot_count() && header.job_id == 0)) {
    runtime_.send(sender, Rejection{describe_parameter_mismatch(sender, runtime_.get_self())});
  } else if (sender.slot == runtime_.get_self().slot) {
    if (joiner_) joiner_->resolve_slot_conflict(sender, request);
    if (!joiner_ || !joiner_->belongs_to_past_job())
      runtime_.send(sender, Rejection{describe_duplicate_slot(runtime_.get_self()), true});
  } else if (epoch_ && is_of_other_job) {
    runtime_.send(sender, JoinReply{.is_job_running = true});
  } else if (joiner_ && is_of_other_job && options.slot == 0) {
    joiner_->send_reply(sender);  // A standby of another job would ignore the first view.
  } else if (epoch_ && !epoch_->get_view().admits_command(sender.command_digest)) {
    runtime_.send(sender, Rejection{.outcome = describe_command_mismatch(sender, runtime_.get_self()),
                                    .has_other_command = true});
  } else if (epoch_) {
    // The job cannot succeed while this node has ranks, so the sender is no process of the next job.
    const bool is_standby = attempt_.is_running() || header.job_id == runtime_.get_header().job_id;
    if (is_standby && !epoch_->get_view().find_member(&Member::incarnation, sender.incarnation))
      non_members_.record_standby(sender);
    epoch_->handle_join_request(sender, request);
    if (epoch_->has_other_directory_on_all_nodes()) yield_to_next_job(sender);
  } else if (joiner_) {
    if (next_job_detector_) next_job_detector_->handle_request(header);
    joiner_->handle_request(sender, request);
  }
}

void Lifecycle::handle_join_reply(const Header& header, const JoinReply& reply) {
  if (next_job_detector_) {
    next_job_detector_->handle_reply(header, reply);
    if (reply.is_job_running && header.job_id != runtime_.get_header().job_id) return;
  }
  joiner_->handle_reply(header, reply);
}

// A standby that cannot join the next job makes room for a new process with its slot.
void Lifecycle::check_for_next_job() {
  if (!next_job_detector_ || !next_job_detector_->has_found_next_job() || runtime_.vote_write_time) return;
  should_join_next_job_ = runtime_.options.can_join_next_job;
  if (!should_join_next_job_) shut_down({describe_next_job(runtime_.options)}, true);
}

// The processes that this spare has invited would otherwise wait for its job.
void Lifecycle::yield_to_next_job(const Member& process) {
  Rejection rejection{.outcome = describe_command_mismatch(process, runtime_.get_self()), .has_other_command = true};
  const CheckpointSummary& checkpoint = epoch_->get_stop_state().checkpoint;
  if (checkpoint.version != 0 && epoch_->get_view().admits_command(process.command_digest)) {
    rejection.outcome = describe_directory_mismatch(runtime_.get_self(), checkpoint.step);
    rejection.may_lose_checkpoint = true;
    runtime_.send(process, rejection);
  }
  for (const std::string& address : runtime_.options.rendezvous_addresses) runtime_.send_to_address(address, rejection);
  requesters_.reject_all(rejection);
  shut_down({describe_next_job(runtime_.options)}, true);
}

void Lifecycle::handle_rejection(const Header& header, const Rejection& rejection) {
  const bool has_same_slot = header.sender.slot == runtime_.get_self().slot;
  const std::uint64_t job_id = runtime_.get_header().job_id;
  if (rejection.may_lose_checkpoint && job_id == 0 && !runtime_.options.stored_checkpoints) {
    shut_down({rejection.outcome}, true);
  } else if (rejection.has_other_command) {
    // A member that has missed the end of its job learns of it within the failure timeout.
    if (!command_rejection_time_) command_rejection_time_ = runtime_.get_time();
    joiner_->forget_job();
    if (runtime_.get_elapsed(*command_rejection_time_) >= runtime_.get_silence_limit())
      shut_down({rejection.outcome}, true);
  } else if (rejection.has_past_command) {
    if (job_id == 0) shut_down({rejection.outcome}, true);
  } else if (rejection.has_job_succeeded && header.job_id != job_id) {
    if (job_id == 0) joiner_->forget_job();
  } else if (!rejection.is_slot_taken || job_id == 0) {
    shut_down({rejection.outcome}, header.parameter_digest != runtime_.options.parameter_digest || has_same_slot);
  } else if (has_same_slot) {
    runtime_.take_standby_slot();
  }
}

void Lifecycle::handle_misaddressed_message(const Message& message) {
  if (std::holds_alternative<AddressReused>(message.payload)) return;
  const Header& header = message.header;
  runtime_.send(header.sender, AddressReused{header.recipient, acceptor_.get_record().vote.voter.job_id});
  if (joiner_ && header.parameter_digest == runtime_.options.parameter_digest) {
    joiner_->add_referral(header.sender.address);
  }
}

// Only the member's own kernel proves its exit. On another host, the address may have moved while the member runs.
void Lifecycle::handle_address_reuse(const Member& sender, const AddressReused& reuse) {
  const auto index = epoch_ ? epoch_->get_view().find_member(&Member::incarnation, reuse.incarnation) : std::nullopt;
  if (!index) return;
  // The job may have succeeded while this spare was cut off, so it must not restart that job by itself.
  if (epoch_->should_spare_yield(*index, sender, reuse.recorded_job_id)) {
    yield_to_next_job(sender);
  } else if (epoch_->get_view().get_member(*index).host_id == sender.host_id) {
    epoch_->handle_member_exit(*index);
  } else {
    epoch_->handle_refusal(*index);
  }
}

void Lifecycle::handle_epoch_message(Message message) {
  const Header& header = message.header;
  const View& view = epoch_->get_view();
  if (const auto* vote = std::get_if<Vote>(&message.payload)) return epoch_->handle_vote(header.sender, *vote);
  if (header.job_id != view.roster.job_id) return;
  const bool is_periodic =
      std::holds_alternative<Heartbeat>(message.payload) || std::holds_alternative<Poll>(message.payload);
  if (header.epoch < view.roster.epoch) {
    if (is_periodic) runtime_.send(header.sender, view);
  } else if (header.epoch > view.roster.epoch) {
    // The sender answers a heartbeat of an older epoch with its view.
    if (is_periodic) runtime_.send(header.sender, Heartbeat{});
  } else if (const auto* chosen = std::get_if<ChosenPlan>(&message.payload)) {
    handle_view(view.apply_plan(chosen->plan, runtime_.options.placement));
  } else if (view.is_member(header.sender_index) && view.get_member(header.sender_index) == header.sender) {
    epoch_->handle_member_message(std::move(message));
  }
}

void Lifecycle::handle_view(View view) {
  const Header& header = runtime_.get_header();
  const std::optional<int> index = view.find_member(&Member::incarnation, header.sender.incarnation);
  const bool is_newer =
      header.job_id == 0 ? index.has_value() : view.roster.job_id == header.job_id && view.roster.epoch > header.epoch;
  if (!is_newer || view.get_node_count() != view.roster.placement.get_node_count()) return;
  attempt_.mark_superseded();
  const std::optional<Cause> cause = epoch_ ? epoch_->get_stop_state().cause : std::nullopt;
  peer_addresses_ = sample_addresses(view, index.value_or(header.sender.slot) + 1);
  non_members_.update_members(epoch_ ? epoch_->list_neighbors() : std::vector<Member>(), view);
  runtime_.host.handle_members(view.roster, view.spares);
  if (index && !attempt_.is_running()) {
    enter_epoch(std::move(view), *index);
  } else {
    leave_epoch(view);
  }
  // An interrupt that came too late to prevent the restart still ends the job.
  if (cause && get_stop_kind(*cause) == StopKind::kInterrupt) report_cause(std::get<StopCause>(*cause));
}

void Lifecycle::handle_job_end(const Header& header, const JobEnd& end) {
  const Header& own_header = runtime_.get_header();
  if (own_header.job_id != 0 && (header.job_id != own_header.job_id || header.epoch < own_header.epoch)) return;
  const bool is_decider = header.sender == runtime_.get_self();
  if (epoch_ && end.scope == EndScope::kLocal && header.epoch == own_header.epoch && !is_decider &&
      !epoch_->should_follow_give_up(header.sender_index)) {
    return;
  }
  if (header.epoch > own_header.epoch) attempt_.mark_superseded();
  if (epoch_ && end.outcome.exit_status == 0 && runtime_.options.do_standbys_await_last_copy() &&
      header.epoch == own_header.epoch && epoch_->get_view().is_node(own_header.sender_index)) {
    return defer_job_end(header, end);
  }
  if (end.scope == EndScope::kJob) acceptor_.record_job_end({header.job_id, header.epoch, end.outcome});
  // A requester may have started after the job's success, unless this agent has only just decided on that.
  requesters_.reject_all({.outcome = end.outcome, .has_job_succeeded = end.outcome.exit_status == 0 && !is_decider});
  if (epoch_) return announce_job_end(header, end);
  runtime_.send(header.sender, end);
  shut_down(end, false);
}

void Lifecycle::announce_job_end(const Header& header, const JobEnd& end) {
  const Header& own_header = runtime_.get_header();
  const bool is_decider = header.sender == runtime_.get_self();
  const bool is_current = header.epoch == own_header.epoch;
  if (is_current) non_members_.send_to_all(end);
  std::vector<Member> recipients;
  if (end.scope == EndScope::kLocal) {
    if (is_decider) recipients = epoch_->list_polled_members();
    std::erase(recipients, runtime_.get_self());
  } else {
    const View& view = epoch_->get_view();
    for (int index = 0; is_decider && index < view.get_member_count(); ++index) {
      if (index != own_header.sender_index) runtime_.send(view.get_member(index), end);
    }
    // A silent neighbor is not awaited, but must not see this agent's connection close without the outcome.
    const std::vector<Member> live_neighbors = epoch_->list_live_neighbors();
    for (const Member& neighbor : epoch_->list_neighbors()) {
      if (!is_decider && std::ranges::count(live_neighbors, neighbor) == 0) runtime_.send(neighbor, end);
    }
    if (is_current) recipients = non_members_.list_live_standbys();
    std::ranges::copy(live_neighbors, std::back_inserter(recipients));
  }
  if (end.scope == EndScope::kLocal && !is_decider) runtime_.send(header.sender, end);
  shut_down(end, is_decider, std::move(recipients));
  shutdown_->remove_neighbor(header.sender.address);
}

void Lifecycle::defer_job_end(const Header& header, const JobEnd& end) {
  const View& view = epoch_->get_view();
  const bool is_decider = header.sender == runtime_.get_self();
  copy_wait_ = {end, view.get_node_count(), non_members_.list_members(), non_members_.list_live_standbys()};
  for (const Member& spare : view.spares) {
    if (is_decider) copy_wait_->recipients.push_back(spare);
  }
  std::vector<Member> node_neighbors;
  const std::vector<Member> live_neighbors = epoch_->list_live_neighbors();
  for (const Member& neighbor : epoch_->list_neighbors()) {
    const bool is_spare = std::ranges::find(view.spares, neighbor) != view.spares.end();
    if (is_spare && !is_decider) copy_wait_->recipients.push_back(neighbor);
    if (std::ranges::find(live_neighbors, neighbor) == live_neighbors.end()) continue;
    (is_spare ? copy_wait_->live_recipients : node_neighbors).push_back(neighbor);
  }
  for (const Member& node : view.roster.nodes) {
    if (is_decider && node != header.sender) runtime_.send(node, end);
  }
  shut_down(end, is_decider, std::move(node_neighbors));
  shutdown_->remove_neighbor(header.sender.address);
}

void Lifecycle::enter_epoch(View view, int member_index) {
  joiner_.reset();
  requesters_.clear();
  if (view.roster.checkpoint.version != 0) runtime_.host.handle_checkpoint(view.roster.checkpoint);
  runtime_.set_epoch(view.roster, member_index);
  if (view.roster.epoch == 1) {
    for (const int child : list_tree_children(member_index, view.get_member_count())) {
      runtime_.send(view.get_member(child), view);
    }
  }
  acceptor_.begin_epoch(view, member_index, peer_addresses_);
  epoch_.emplace(runtime_, std::move(view), member_index, attempt_, requesters_, acceptor_);
  if (epoch_->get_view().is_node(member_index)) epoch_->start_attempt();
}

// The job has continued without this agent. It ends its ranks and then applies again as a standby.
void Lifecycle::leave_epoch(const View& next_view) {
  if (epoch_ && attempt_.is_running()) {
    const int index = runtime_.get_header().sender_index;
    const Verdict verdict{VerdictKind::kMinority, {index}, {}, convert_to_seconds(runtime_.get_silence_limit())};
    attempt_.stop(describe_cause(verdict, epoch_->get_view(), index));
    attempt_.end_lease();
  }
  if (next_view.roster.move) move_view_ = next_view;
  epoch_.reset();
  runtime_.set_epoch(next_view.roster, -1);
  if (!attempt_.is_running()) start_joining(peer_addresses_);
}

void Lifecycle::start_joining(const std::vector<std::string>& referrals) {
  joiner_.emplace(runtime_, requesters_, acceptor_.create_claim());
  if (runtime_.get_header().job_id != 0) next_job_detector_.emplace(runtime_);
  joiner_->start(referrals);
}

void Lifecycle::shut_down(JobEnd end, bool is_reporter, std::vector<Member> neighbors) {
  shutdown_.emplace(runtime_, std::move(end), is_reporter, std::move(neighbors));
  joiner_.reset();
  epoch_.reset();
}

}  // namespace libra::membership
