#include "agent/moves/move_leader.h"

#include "agent/event_log.h"

namespace libra {
namespace {

using Kind = FreezeObjection::Kind;

constexpr Duration kProbeInterval = std::chrono::milliseconds(100);
constexpr Duration kProbeTimeout = std::chrono::seconds(2);
// While this node's own state shows an objection, the others are not disturbed.
constexpr Duration kLocalRetryInterval = std::chrono::milliseconds(10);
constexpr Duration kRoundRetryInterval = std::chrono::milliseconds(250);
// For a socket or a child process to end, or for the ranks to finish MPI_Init.
constexpr Duration kObjectionTimeout = std::chrono::seconds(5);
constexpr Duration kReturnCheckInterval = std::chrono::milliseconds(500);

}  // namespace

MoveLeader::MoveLeader(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      context_(dependencies_.context),
      service_(dependencies_.service),
      timer_(context_.loop, [this] { handle_timer(); }),
      return_timer_(context_.loop, [this] { check_for_returning_host(); }) {
  service_.set_leader(this);
}

void MoveLeader::handle_ranks_running() {
  are_ranks_running_ = true;
  if (context_.roster.move) release_hosts(*context_.roster.move);
  if (dependencies_.storage.redundancy.is_incomplete) dependencies_.images.request_image();
  const bool has_shared_host = context_.segments.get_nodes().front().get_configuration().placement.get_node_count() >
                               std::ssize(context_.roster.nodes);
  const bool has_vacancy = std::ssize(context_.roster.nodes) < context_.job.placement.get_node_count();
  const bool has_move_failed = context_.roster.move && context_.roster.move->is_reversed();
  if (has_shared_host && has_vacancy && !has_move_failed) return_timer_.start_after(kReturnCheckInterval);
}

// After a refusal, membership restarts the job at a checkpoint instead.
void MoveLeader::check_for_returning_host() {
  if (is_stopped_) return;
  if (is_busy() || !dependencies_.membership.has_returning_host())
    return return_timer_.start_after(kReturnCheckInterval);
  service_.request_move({.reason = "a host stands by"}, [](const MoveResult&) {});
}

void MoveLeader::handle_decision(const std::optional<FreezeObjection>& objection) {
  if (is_stopped_) return;
  if (objection) EventLog().record_event("move_objection", objection->text);
  if (objection) return handle_objection(*objection);
  phase_ == Phase::kPreparing ? start_round(true) : commit_move();
}

// After the commit, the members of the next attempt tell the requesters the outcome. A drain is repeated there.
void MoveLeader::stop() {
  if (std::exchange(is_stopped_, true) || phase_ == Phase::kCommitted) return;
  std::ranges::move(std::exchange(queue_, {}), std::back_inserter(batch_));
  std::erase_if(batch_, [](const RequestNotice& notice) { return notice.request.is_drain; });
  refuse_batch("the job is ending or restarting");
}

// A sender that has missed a view may also have missed the failure of its request.
void MoveLeader::handle_request(const RequestNotice& notice) {
  if (refusals_.contains(notice.id))
    return service_.send_notice(notice.sender, ResultNotice{notice.id, refusals_[notice.id]});
  const bool is_move_in_progress = phase_ == Phase::kCommitted || (context_.roster.move && !are_ranks_running_);
  if (is_move_in_progress || notice.epoch > context_.roster.epoch) return;
  const bool are_old_disks_needed = notice.request.is_drain && dependencies_.storage.redundancy.is_incomplete;
  if (is_fulfilled(notice)) return are_ranks_running_ && !are_old_disks_needed ? confirm_request(notice) : void();
  if (notice.epoch < context_.roster.epoch) return;
  if (is_stopped_ || (!are_ranks_running_ && context_.roster.epoch > 1)) {
    if (notice.request.is_drain) return;
    return service_.send_notice(notice.sender, ResultNotice{notice.id, {false, "the job is ending or restarting"}});
  }
  if (std::ranges::count(batch_, notice.id, &RequestNotice::id) +
          std::ranges::count(queue_, notice.id, &RequestNotice::id) >
      0)
    return;
  queue_.push_back(notice);
  if (phase_ == Phase::kIdle) timer_.start_after({});
  // Hosts with a notice of shutdown share one pause.
  if (phase_ == Phase::kPreparing && notice.request.is_drain) dependencies_.cancel_round();
}

void MoveLeader::handle_probe_reply(const ProbeReply& reply) {
  if (phase_ != Phase::kProbing) return;
  conditions_.responsive_incarnations.insert(reply.incarnation);
  if (reply.is_leaving) conditions_.objections[reply.incarnation] = "it is being drained";
  if (std::ranges::all_of(dependencies_.membership.list_standbys(), [this](const Member& standby) {
        return conditions_.responsive_incarnations.contains(standby.incarnation);
      }))
    timer_.start_after({});
}

bool MoveLeader::is_fulfilled(const RequestNotice& notice) const {
  if (notice.request.hosts.empty()) return context_.roster.move_count > notice.move_count;
  return !has_source_among_nodes(notice.request, context_.roster);
}

void MoveLeader::confirm_request(const RequestNotice& notice) {
  const Roster& roster = context_.roster;
  MoveResult result{true, "no node has to move"};
  if (roster.move && roster.move_count > notice.move_count)
    result = {true, roster.move->text, service_.get_last_pause_s()};
  service_.send_notice(notice.sender, ResultNotice{notice.id, result});
  for (const HostMove& host : notice.request.hosts) {
    if (notice.request.is_drain) service_.send_notice(host.source, Dismissal{roster.epoch});
  }
}

void MoveLeader::handle_timer() {
  if (phase_ == Phase::kProbing) return probe_standbys();
  const bool has_new_drain =
      std::ranges::any_of(queue_, [](const RequestNotice& notice) { return notice.request.is_drain; });
  if (phase_ == Phase::kIdle || has_new_drain) return start_batch();
  move_ ? start_round(false) : plan_move();
}

// Drains come first, and all at once.
void MoveLeader::start_batch() {
  if (move_) release_hosts(*std::exchange(move_, std::nullopt));
  std::ranges::move(queue_, std::back_inserter(batch_));
  const auto others =
      std::ranges::stable_partition(batch_, [](const RequestNotice& notice) { return notice.request.is_drain; });
  const auto batch_end = std::max(others.begin(), batch_.begin() + 1);
  queue_.assign(batch_end, batch_.end());
  batch_.erase(batch_end, batch_.end());
  phase_ = Phase::kProbing;
  conditions_ = {};
  batch_time_ = Clock::now();
  objection_time_.reset();
  dependencies_.images.set_paused(true);
  probe_standbys();
}

void MoveLeader::probe_standbys() {
  bool is_complete = true;
  for (const Member& standby : dependencies_.membership.list_standbys()) {
    if (conditions_.responsive_incarnations.contains(standby.incarnation)) continue;
    is_complete = false;
    service_.send_notice(standby, StandbyProbe{dependencies_.membership.get_own_member()});
  }
  const bool has_timed_out = Clock::now() - batch_time_ > kProbeTimeout;
  is_complete || has_timed_out ? plan_move() : timer_.start_after(kProbeInterval);
}

// The segments are those of the logical nodes only once the ranks run.
void MoveLeader::plan_move() {
  phase_ = Phase::kWaiting;
  if (!are_ranks_running_) return handle_objection({Kind::kNotReady, "the ranks have not started"});
  MoveRequest request = batch_.front().request;
  for (const RequestNotice& notice : std::span(batch_).subspan(1))
    std::ranges::copy(notice.request.hosts, std::back_inserter(request.hosts));
  exclude_incompatible_standbys(request);
  conditions_.logical_nodes = context_.segments.get_nodes().front().get_configuration().placement;
  const storage::Outcome failure =
      storage::capture_failure([&] { move_ = dependencies_.membership.plan_move(request, conditions_); });
  failure ? refuse_batch(failure->text) : start_round(false);
}

// The transfer would find the mismatch too, but only after the old host has been copied.
void MoveLeader::exclude_incompatible_standbys(const MoveRequest& request) {
  for (const Member& standby : dependencies_.membership.list_standbys()) {
    std::optional<std::string> mismatch;
    for (const HostMove& host : request.hosts) {
      mismatch = find_host_mismatch(host.source.fingerprint, standby.fingerprint);
      if (!mismatch) break;
    }
    if (mismatch) conditions_.objections.emplace(standby.incarnation, *mismatch);
  }
}

void MoveLeader::start_round(bool is_handover) {
  phase_ = Phase::kWaiting;
  if (const std::optional<FreezeObjection> objection = dependencies_.find_local_objection())
    return handle_objection(*objection);
  if (const std::optional<FreezeObjection> objection = find_storage_objection()) return handle_objection(*objection);
  phase_ = is_handover ? Phase::kHandingOver : Phase::kPreparing;
  dependencies_.start_round({*move_, is_handover, select_optional_senders()});
}

// The next attempt repeats a repair, so a drain need not wait for it.
std::optional<FreezeObjection> MoveLeader::find_storage_objection() const {
  const RedundancyStatus& redundancy = dependencies_.storage.redundancy;
  if (batch_.front().request.is_drain) return std::nullopt;
  if (redundancy.is_incomplete) return FreezeObjection{Kind::kUnsupported, "the last drain still needs an image"};
  if (redundancy.is_repairing) return FreezeObjection{Kind::kBusy, "the checkpoint is being repaired"};
  return std::nullopt;
}

// A host that becomes a spare keeps its files within reach. The next attempt rebuilds them from the fragments, and
// would wait for the repair too if no redundancy were left. A drained host may be gone soon, so its ranks come first,
// and it stays for as long as it can if the job needs a new image to do without its files.
std::set<std::uint64_t> MoveLeader::select_optional_senders() const {
  const MoveStorageState& storage = dependencies_.storage;
  const MoveRequest& request = batch_.front().request;
  std::set<std::uint64_t> senders;
  if (request.is_drain) return storage.is_image ? move_->drained_incarnations : senders;
  for (const HostMove& host : request.hosts) {
    if (std::ssize(senders) + 1 < storage.redundancy.tolerated_loss_count) senders.insert(host.source.incarnation);
  }
  return senders;
}

void MoveLeader::commit_move() {
  phase_ = Phase::kCommitted;
  std::set<std::uint32_t>& generations = move_->continued_generations;
  if (context_.roster.move) generations = context_.roster.move->continued_generations;
  generations.insert(dependencies_.storage.generation);
  generations.erase(generations.begin(), generations.lower_bound(dependencies_.storage.checkpoint_generation));
  move_->image_delay_s = convert_to_seconds(dependencies_.images.get_time_until_image());
  dependencies_.membership.report_cause({.text = move_->text, .failure_kind = FailureKind::kPlanned, .move = move_});
}

void MoveLeader::handle_objection(const FreezeObjection& objection) {
  const Duration retry_interval =
      std::exchange(phase_, Phase::kWaiting) == Phase::kWaiting ? kLocalRetryInterval : kRoundRetryInterval;
  if (objection.host_incarnation != 0) {
    const std::vector<Member>& nodes = context_.roster.nodes;
    if (const auto node = std::ranges::find(nodes, objection.host_incarnation, &Member::incarnation);
        node != nodes.end())
      return refuse_batch(format_text("{} cannot take a further node: {}", node->host_name, objection.text));
    conditions_.objections[objection.host_incarnation] = objection.text;
    for (const auto& [number, host] : move_->change.replacements) {
      if (host.incarnation == objection.host_incarnation)
        service_.print_diagnostic(format_text("node {} cannot move to {}: {}", number, host.host_name, objection.text));
    }
    release_hosts(*std::exchange(move_, std::nullopt));
    return timer_.start_after({});
  }
  if (objection.kind == Kind::kBusy) shorten_save();
  if (objection.kind != Kind::kBusy && !objection_time_) objection_time_ = Clock::now();
  const bool has_timed_out = objection.kind == Kind::kBusy
                                 ? Clock::now() - batch_time_ > convert_to_duration(context_.job.restart_timeout_s)
                                 : Clock::now() - *objection_time_ > kObjectionTimeout;
  // A rank that is ending may have crashed, and a drain then waits for the restart.
  const bool is_final =
      objection.kind > Kind::kTemporary && (objection.kind != Kind::kEnding || !batch_.front().request.is_drain);
  is_final || has_timed_out ? refuse_batch(objection.text) : timer_.start_after(retry_interval);
}

// A host with a notice of shutdown cannot wait for an image. The program's own save would return an error.
void MoveLeader::shorten_save() {
  if (Clock::now() - expedite_time_ < kRoundRetryInterval) return;
  expedite_time_ = Clock::now();
  context_.storage.expedite_save();
  if (batch_.front().request.is_drain) dependencies_.images.abandon_image();
}

void MoveLeader::refuse_batch(const std::string& text) {
  for (const RequestNotice& notice : std::exchange(batch_, {}))
    service_.send_notice(notice.sender, ResultNotice{notice.id, refusals_[notice.id] = {false, text}});
  if (move_) release_hosts(*std::exchange(move_, std::nullopt));
  phase_ = Phase::kIdle;
  dependencies_.images.set_paused(false);
  queue_.empty() ? timer_.cancel() : timer_.start_after({});
}

void MoveLeader::release_hosts(const Move& move) const {
  for (const HostChange* change : {&move.change, &move.reversal}) {
    for (const auto& [number, member] : change->replacements) {
      if (std::ranges::count(context_.roster.nodes, member) == 0) service_.send_notice(member, MoveEnd{move.id});
    }
  }
}

}  // namespace libra
