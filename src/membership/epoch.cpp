#include "membership/epoch.h"

#include <algorithm>

#include "membership/host_return.h"
#include "membership/overlay.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

constexpr Duration kInvitationInterval = std::chrono::seconds(1);
// In units of the failure timeout.
constexpr double kInvitationSilence = 0.2;
constexpr double kSuspicionSilence = 0.5;
constexpr double kUnattendedSilence = 1.5;

}  // namespace

Epoch::Epoch(AgentRuntime& runtime, View view, int member_index, LocalAttempt& attempt, RequesterTable& requesters,
             Acceptor& acceptor)
    : runtime_(runtime),
      view_(std::move(view)),
      index_(member_index),
      neighbors_(list_overlay_neighbors(index_, view_.get_node_count(), view_.get_member_count())),
      attempt_(attempt),
      requesters_(requesters),
      acceptor_(acceptor),
      gossip_(runtime, view_, neighbors_),
      leases_(runtime, view_, gossip_.get_stop_state(), attempt),
      monitor_(runtime, view_, neighbors_, leases_),
      election_(runtime, view_.get_member_count()),
      coordinator_(runtime, view_, gossip_, requesters, leases_),
      invitation_time_(runtime.get_time()) {}

void Epoch::start_attempt() {
  Roster roster = view_.roster;
  roster.spare_count = static_cast<int>(view_.spares.size());
  attempt_.start(roster, index_);
  send_heartbeats(leases_.start());
}

void Epoch::handle_tick() {
  monitor_.set_linked_nodes(attempt_.is_running() ? runtime_.host.list_linked_nodes() : std::vector<int>());
  monitor_.send_heartbeats(gossip_.compute_digest());
  check_own_pause();
  coordinator_.handle_tick();
  const bool lacks_coordinator = needs_coordinator() && !coordinator_.is_active() && !election_.find_coordinator();
  if (election_.check_takeover(lacks_coordinator && may_take_over())) {
    coordinator_.begin_term();
  } else if (lacks_coordinator) {
    send_status(choose_coordinator());
  }
  if (choose_coordinator() == index_ || is_spare_without_nodes()) invite_requesters();
  report_acknowledged_checkpoint();
}

void Epoch::handle_member_message(Message message) {
  const int sender_index = message.header.sender_index;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.payload)) {
    const std::uint64_t digest = gossip_.compute_digest();
    monitor_.handle_heartbeat(sender_index, *heartbeat, digest);
    send_heartbeats(leases_.handle_heartbeat(sender_index, *heartbeat));
    if (heartbeat->gossip_digest != digest) gossip_.send_state(sender_index);
    if (heartbeat->gossip_digest == digest)
      acknowledgements_.record_version(sender_index, get_stop_state().checkpoint.version);
  } else if (const auto* update = std::get_if<GossipUpdate>(&message.payload)) {
    acknowledgements_.record_version(sender_index, update->stop_state.checkpoint.version);
    report_acknowledged_checkpoint();
    gossip_.merge_notices(update->notices);
    merge_stop_state(update->stop_state);
  } else if (const auto* poll = std::get_if<Poll>(&message.payload)) {
    handle_poll(sender_index, *poll);
  } else if (auto* status = std::get_if<Status>(&message.payload)) {
    handle_status(sender_index, std::move(*status));
  }
}

void Epoch::handle_join_request(const Member& sender, const JoinRequest& request) {
  if (const std::optional<int> holder_index = view_.find_member(&Member::slot, sender.slot)) {
    const Member& holder = view_.get_member(*holder_index);
    if (holder == sender) return runtime_.send(sender, view_);
    runtime_.send(holder, SlotConflict{sender});
  }
  // Each admission would cost a restart.
  if (!request.disk_error.empty())
    return runtime_.send(sender, Rejection{describe_failed_disk(sender, request.disk_error)});
  runtime_.send(sender, create_join_reply());
  if (requesters_.record_request(sender, request)) coordinator_.decide_next_step();
}

// Spares do not detect silence. If every node has died, a refusal together with a rerun of that node shows it.
void Epoch::handle_refusal(int member_index) {
  coordinator_.handle_refusal(member_index);
  const bool has_successor = requesters_.find_successor(view_.get_member(member_index)) != nullptr;
  if (view_.is_node(member_index) && has_successor && is_spare_without_nodes())
    merge_stop_state({Verdict{VerdictKind::kExited, {member_index}}});
}

void Epoch::handle_member_exit(int member_index) {
  StopState stop_state{.exited_members = {member_index}};
  if (view_.is_node(member_index)) stop_state.cause = Verdict{VerdictKind::kExited, {member_index}};
  merge_stop_state(std::move(stop_state));
}

void Epoch::handle_attempt_ended(AttemptResult result) {
  result_ = std::move(result);
  if (result_->is_complete) coordinator_.record_complete_node(index_);
  send_status(choose_coordinator());
}

void Epoch::merge_stop_state(StopState stop_state) {
  const bool had_cause = get_stop_state().cause.has_value();
  const bool is_new_checkpoint = stop_state.checkpoint.version > get_stop_state().checkpoint.version;
  if (index_ == 0 && is_new_checkpoint && !had_cause && !stop_state.cause) {
    stop_state.cause = plan_host_return(runtime_.options, view_, stop_state.checkpoint, get_stop_state(), requesters_,
                                        runtime_.get_elapsed(start_time_));
  }
  stop_state.has_succeeded = stop_state.has_succeeded && !get_stop_state().has_succeeded && acceptor_.accept_success();
  if (!gossip_.merge_stop_state(stop_state)) return;
  report_acknowledged_checkpoint();
  if (stop_state.has_succeeded) coordinator_.send_polls();
  if (!get_stop_state().cause) return;
  attempt_.stop(describe_cause(*get_stop_state().cause, view_, index_));
  if (attempt_.is_running()) {
    if (const auto failure = describe_further_failures(get_stop_state(), view_, index_))
      runtime_.host.raise_failure(*failure);
  }
  // A partition can disconnect the overlay within one side, but polls reach all of that side.
  if (!had_cause) coordinator_.send_polls();
  coordinator_.decide_next_step();
}

bool Epoch::has_returning_host() const {
  return find_returning_host(runtime_.options, view_, get_stop_state(), requesters_,
                             kMoveAdvanceFactor * runtime_.get_elapsed(start_time_))
      .has_value();
}

std::vector<Member> Epoch::list_live_neighbors() const {
  std::vector<Member> members;
  for (const int neighbor : neighbors_) {
    if (!is_neighbor_silent(neighbor, 1)) members.push_back(view_.get_member(neighbor));
  }
  return members;
}

std::vector<Member> Epoch::list_neighbors() const {
  std::vector<Member> members;
  for (const int neighbor : neighbors_) {
    if (!get_stop_state().exited_members.contains(neighbor)) members.push_back(view_.get_member(neighbor));
  }
  return members;
}

std::optional<JobOutcome> Epoch::check_spare_timeout() const {
  const Duration timeout = runtime_.get_silence_limit() + runtime_.options.restart_timeout;
  if (view_.is_node(index_) || needs_coordinator() || monitor_.get_isolation() < timeout) return std::nullopt;
  return describe_lost_contact(runtime_.options, timeout);
}

void Epoch::handle_poll(int sender_index, const Poll& poll) {
  if (poll.is_sender_complete) coordinator_.record_complete_node(sender_index);
  if (poll.hears_recipient && poll.has_quorum) election_.record_quorum(sender_index);
  if (poll.hears_recipient && sender_index < index_) coordinator_.end_term();
  if (poll.hears_recipient && !coordinator_.is_active() && sender_index != index_) election_.record_poll(sender_index);
  if (poll.prediction) runtime_.host.handle_loss_prediction(*poll.prediction);
  merge_stop_state(poll.stop_state);
  send_status(sender_index, leases_.answer_poll(sender_index, poll));
}

void Epoch::handle_status(int sender_index, Status status) {
  merge_stop_state(status.stop_state);
  const bool can_coordinate = view_.is_node(index_) || get_stop_state().cause;
  if (status.needs_coordinator && can_coordinate && !coordinator_.is_active() && !election_.find_coordinator()) {
    coordinator_.begin_term();
  }
  coordinator_.handle_status(sender_index, std::move(status));
}

void Epoch::check_own_pause() {
  if (!attempt_.is_running() || !view_.is_node(index_) || get_stop_state().cause ||
      runtime_.options.failure_timeout == Duration::zero())
    return;
  if (const std::optional<Duration> pause = monitor_.find_own_pause())
    merge_stop_state({Verdict{VerdictKind::kMinority, {index_}, {}, convert_to_seconds(*pause)}});
}

bool Epoch::needs_coordinator() const {
  const bool detects_failures = view_.is_node(index_) && runtime_.options.failure_timeout > Duration::zero();
  return get_stop_state().cause || result_ ||
         (detects_failures && monitor_.get_longest_relative_node_silence() >= kSuspicionSilence);
}

// Each side of a partition has a lowest member, which hears no lower neighbor. Other members do not take over from a
// coordinator that is merely slow: their polls would add O(members^2) connections to an overloaded job.
bool Epoch::may_take_over() const {
  const auto precedes_this = [&](int neighbor) {
    return neighbor < index_ && !is_neighbor_silent(neighbor, kSuspicionSilence);
  };
  return std::ranges::none_of(neighbors_, precedes_this) ||
         monitor_.get_longest_relative_node_silence() >= kUnattendedSilence;
}

bool Epoch::is_spare_without_nodes() const {
  return !view_.is_node(index_) && std::ranges::all_of(neighbors_, [this](int neighbor) {
    return !view_.is_node(neighbor) || is_neighbor_silent(neighbor, kInvitationSilence);
  });
}

// A rerun may have another directory, so that counts at once only if the spares could restart the job by their own
// votes.
bool Epoch::should_spare_yield(int member_index, const Member& process, std::uint64_t recorded_job_id) const {
  if (!is_spare_without_nodes() || get_stop_state().cause) return false;
  return !view_.admits_command(process.command_digest) ||
         (has_other_directory(view_.get_member(member_index), process, recorded_job_id) &&
          std::ssize(view_.spares) >= view_.get_node_count());
}

bool Epoch::has_other_directory_on_all_nodes() const {
  return is_spare_without_nodes() && std::ranges::all_of(view_.roster.nodes, [this](const Member& node) {
           const Requester* requester = requesters_.find_requester(runtime_.options.get_original_slot(node.slot));
           return requester != nullptr && has_other_directory(node, requester->member, requester->claim.voter.job_id);
         });
}

// Another path may name the same directory, for example through a symbolic link. It then has a vote of this job.
bool Epoch::has_other_directory(const Member& member, const Member& process, std::uint64_t recorded_job_id) const {
  return process.directory_digest != member.directory_digest && recorded_job_id != view_.roster.job_id;
}

bool Epoch::is_neighbor_silent(int neighbor, double relative_silence) const {
  return get_stop_state().exited_members.contains(neighbor) ||
         monitor_.get_relative_silence(neighbor) >= relative_silence;
}

int Epoch::choose_coordinator() const {
  if (coordinator_.is_active()) return index_;
  if (const std::optional<int> coordinator_index = election_.find_coordinator()) return *coordinator_index;
  int candidate_index = 0;
  while (candidate_index < index_ && get_stop_state().exited_members.contains(candidate_index)) ++candidate_index;
  return candidate_index;
}

void Epoch::send_heartbeats(const std::vector<int>& neighbors) {
  for (const int neighbor : neighbors) monitor_.send_heartbeat(neighbor, gossip_.compute_digest());
}

void Epoch::send_status(int recipient_index, std::optional<LeaseReply> lease_reply) {
  runtime_.send(view_.get_member(recipient_index),
                Status{needs_coordinator(), get_stop_state(), result_, monitor_.list_silences_s(),
                       std::move(lease_reply), runtime_.is_vote_stalled()});
}

// A spare leaves at check_spare_timeout(). One more failure timeout covers its later start of that period.
void Epoch::report_acknowledged_checkpoint() {
  if (!view_.is_node(index_)) return;
  const double relative_timeout =
      2 + convert_to_seconds(runtime_.options.restart_timeout) / convert_to_seconds(runtime_.get_silence_limit());
  acknowledgements_.report_if_complete(get_stop_state().checkpoint.version,
                                       [&](int index) { return is_neighbor_silent(index, relative_timeout); });
}

JoinReply Epoch::create_join_reply() const {
  return {.is_job_running = true, .referrals = {view_.get_member(choose_coordinator()).address}};
}

// A host that rejoins at the only rendezvous address has no other agent to ask.
void Epoch::invite_requesters() {
  if (runtime_.get_elapsed(invitation_time_) < kInvitationInterval) return;
  invitation_time_ = runtime_.get_time();
  for (const std::string& address : runtime_.options.rendezvous_addresses) {
    if (get_stop_state().cause || is_spare_without_nodes() || !view_.find_member(&Member::address, address)) {
      runtime_.send_to_address(address, create_join_reply());
    }
  }
}

}  // namespace libra::membership
