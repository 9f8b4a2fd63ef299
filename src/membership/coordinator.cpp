#include "membership/coordinator.h"

#include <algorithm>
#include <utility>

#include "base/phase_log.h"
#include "membership/diagnosis.h"
#include "membership/overlay.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

// A node that has just resumed looks like a set of cut links until its peers have reported again.
constexpr int kLinkCutConfirmationTicks = 4;
// A supervisor reruns an agent within seconds, and that saves moving the node's shards twice.
constexpr Duration kRerunWait = std::chrono::seconds(10);

std::string explain_restart_timeout(const RestartPlanner& planner, const View& view, const StopCause& cause,
                                    Duration timeout) {
  std::string text = format_text("--restart-timeout of {:g} s expired", convert_to_seconds(timeout));
  std::set<int> numbers = cause.incomplete_nodes ? planner.list_absent_former_slots() : std::set<int>();
  for (const int index : planner.list_unavailable_nodes()) numbers.insert(view.roster.node_numbers[index]);
  if (!numbers.empty()) text += format_text(": {} missing", format_node_list({numbers.begin(), numbers.end()}));
  const Electorate electorate = planner.find_electorate();
  if (electorate.can_form_quorum()) return text;
  return text + format_text("; only {} of {} agents can vote", electorate.voters.size(), electorate.member_count);
}

}  // namespace

Coordinator::Coordinator(AgentRuntime& runtime, const View& view, const Gossip& gossip,
                         const RequesterTable& requesters, Leases& leases)
    : runtime_(runtime), view_(view), gossip_(gossip), requesters_(requesters), leases_(leases), proposer_(runtime) {}

void Coordinator::begin_term() {
  statuses_.emplace(runtime_, view_.get_member_count());
  link_cut_tick_count_ = 0;
  send_polls();
}

void Coordinator::end_term() {
  statuses_.reset();
  proposer_.cancel_ballot();
}

void Coordinator::handle_tick() {
  if (!statuses_) return;
  if (!is_needed()) return end_term();
  check_for_failure();
  send_polls();
  proposer_.handle_tick();
  decide_next_step();
}

void Coordinator::handle_status(int sender_index, Status status) {
  if (!statuses_) return;
  const bool has_sealed = status.lease_reply && leases_.handle_reply(sender_index, *status.lease_reply);
  // A decision merges the results of all nodes, so one for each seal would take seconds in a large job.
  if (statuses_->record_status(sender_index, std::move(status)) || (has_sealed && has_all_seals())) decide_next_step();
}

void Coordinator::handle_vote(const Member& sender, const Vote& vote) {
  if (vote.voter.job_id != view_.roster.job_id || vote.voter.epoch != view_.roster.epoch) return;
  const std::optional<RestartPlan> plan = proposer_.handle_vote(sender, vote);
  if (plan) announce_plan(*plan);
}

// The polls have opened a connection to every member, so this is faster than a tree with new connections.
void Coordinator::announce_plan(const RestartPlan& plan) {
  std::set<std::uint64_t> incarnations;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    const Member& member = view_.get_member(index);
    incarnations.insert(member.incarnation);
    if (!gossip_.get_stop_state().exited_members.contains(index)) runtime_.send(member, ChosenPlan{plan});
  }
  const View next_view = view_.apply_plan(plan, runtime_.options.placement);
  for (int index = 0; index < next_view.get_member_count(); ++index) {
    const Member& member = next_view.get_member(index);
    if (!incarnations.contains(member.incarnation)) runtime_.send(member, next_view);
  }
}

void Coordinator::handle_refusal(int member_index) {
  if (statuses_) statuses_->record_refusal(member_index);
}

void Coordinator::send_polls() {
  if (!statuses_) return;
  const StopState& stop_state = gossip_.get_stop_state();
  leases_.prepare_offers();
  const bool can_restart = stop_state.cause && has_quorum();
  const bool is_complete = complete_nodes_.contains(runtime_.get_header().sender_index);
  const std::vector<LossPrediction> predictions = create_planner().predict_loss();
  for (const int index : list_poll_order(view_.get_node_count(), view_.get_member_count())) {
    if (stop_state.exited_members.contains(index)) continue;
    runtime_.send(
        view_.get_member(index),
        Poll{statuses_->get_silence(index) < statuses_->get_reply_window(), stop_state, leases_.create_offer(index),
             can_restart, is_complete, predictions.empty() ? std::nullopt : std::optional(predictions[index])});
  }
}

void Coordinator::decide_next_step() {
  if (!statuses_ || decide_on_success()) return;
  if (const std::optional<Cause>& cause = gossip_.get_stop_state().cause) {
    decide_after_stop(describe_cause_for_job(*cause, view_, runtime_.get_header().sender_index));
    return;
  }
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_->find_result(index) == nullptr) return;
  }
  if (!have_all_ranks_succeeded()) end_job(summarize_attempt(view_, std::nullopt, list_results()));
}

std::vector<Member> Coordinator::list_responsive_members() const {
  std::vector<Member> members;
  for (int index = 0; statuses_ && index < view_.get_member_count(); ++index) {
    if (statuses_->is_responsive(index)) members.push_back(view_.get_member(index));
  }
  return members;
}

RestartPlanner Coordinator::create_planner() const {
  return {runtime_, view_, *statuses_, gossip_.get_stop_state(), requesters_};
}

// A rank can return 0 after it has handled the error of a failure, so only complete results outweigh a cause.
bool Coordinator::have_all_ranks_succeeded() const {
  const StopState& stop_state = gossip_.get_stop_state();
  if (stop_state.cause && runtime_.options.needs_all_nodes_at_end) return false;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    const AttemptResult* result = statuses_->find_result(index);
    if (result == nullptr && stop_state.cause && complete_nodes_.contains(index)) continue;
    if (result == nullptr || result->exit_status != 0 || (stop_state.cause && !result->is_complete)) return false;
  }
  return true;
}

// The others may have replaced this agent meanwhile, so success needs one more round of polls. Returns whether it takes
// precedence over a restart, which it does for one reply window.
bool Coordinator::decide_on_success() {
  const StopState& stop_state = gossip_.get_stop_state();
  if (stop_state.cause && get_stop_kind(*stop_state.cause) != StopKind::kFailure) return false;
  if (runtime_.options.do_standbys_await_last_copy() && !view_.is_node(runtime_.get_header().sender_index))
    return false;
  if (statuses_->get_success_count() == 0 && !stop_state.has_succeeded && !have_all_ranks_succeeded()) return false;
  if (runtime_.options.max_restarts == 0 || create_planner().is_success_final()) {
    JobOutcome outcome = summarize_attempt(view_, std::nullopt, list_results());
    if (stop_state.has_deadlock && outcome.exit_status == 0) outcome.exit_status = 1;
    runtime_.send(runtime_.get_self(), JobEnd{std::move(outcome), EndScope::kJob});
    return true;
  }
  if (!success_time_) {
    success_time_ = runtime_.get_time();
    runtime_.send(runtime_.get_self(), GossipUpdate{{.has_succeeded = true}});
  }
  return runtime_.get_elapsed(*success_time_) < statuses_->get_reply_window();
}

bool Coordinator::is_needed() const {
  if (statuses_->get_age() < statuses_->get_reply_window()) return true;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (statuses_->is_responsive(index) && statuses_->get_status(index).needs_coordinator) return true;
  }
  return false;
}

bool Coordinator::has_stalled_node() const {
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_->is_responsive(index) && statuses_->get_status(index).is_vote_stalled) return true;
  }
  return false;
}

bool Coordinator::has_all_seals() const {
  const std::set<int>& exited_members = gossip_.get_stop_state().exited_members;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (statuses_->is_responsive(index) && !exited_members.contains(index) && !leases_.has_seal(index)) return false;
  }
  return true;
}

void Coordinator::check_for_failure() {
  const StopState& stop_state = gossip_.get_stop_state();
  if (!should_detect_failures()) return;
  std::optional<Verdict> verdict = diagnose_failure(runtime_, view_, *statuses_, stop_state.exited_members);
  const bool is_link_cut = verdict && verdict->kind == VerdictKind::kLinkCut;
  link_cut_tick_count_ = is_link_cut ? link_cut_tick_count_ + 1 : 0;
  if (!verdict || (is_link_cut && link_cut_tick_count_ < kLinkCutConfirmationTicks)) return;
  if (!stop_state.cause) return runtime_.send(runtime_.get_self(), GossipUpdate{{std::move(*verdict)}});
  const std::vector<int> ranks = describe_cause(*verdict, view_, runtime_.get_header().sender_index).failed_ranks;
  runtime_.send(runtime_.get_self(), GossipUpdate{{.failed_ranks = RankSet(ranks)}});
}

void Coordinator::decide_after_stop(const StopCause& cause) {
  const JobOptions& options = runtime_.options;
  const RestartPlanner planner = create_planner();
  const bool has_ended = planner.has_attempt_ended();
  // The restart timeout starts when the ranks have ended, or when they should have.
  const Duration stop_time = has_ended ? Duration::zero() : options.grace_period + runtime_.get_silence_limit();
  const TimePoint deadline = runtime_.get_time() + stop_time + options.restart_timeout;
  restart_deadline_ = std::min(restart_deadline_.value_or(deadline), deadline);
  if (!has_ended && runtime_.get_time() < *restart_deadline_) return;

  if (!std::exchange(has_recorded_end_, true)) record_phase("all_ended");
  JobOutcome outcome = summarize_attempt(view_, cause, list_results());
  append_line(outcome.text, format_further_failures(planner, cause));
  if (cause.kind != StopKind::kFailure || gossip_.get_stop_state().has_deadlock) {
    // Status 1 is that of an agent or a launcher which could not start the next attempt. An abort names a rank only if
    // that could not start.
    const bool is_start_error = cause.kind == StopKind::kAbort
                                    ? !cause.failed_ranks.empty()
                                    : cause.kind == StopKind::kInterrupt && cause.exit_status == 1;
    const bool has_given_up = is_start_error && view_.roster.epoch > 1;
    return end_job(has_given_up ? add_restart_refusal(outcome, "") : outcome);
  }
  const RestartHistory history = planner.update_history(cause);
  if (cause.move && continue_move(planner, *cause.move, outcome, history)) return;
  if (cause.move) append_line(outcome.text, "the move has failed");
  if (cause.incomplete_nodes && view_.roster.epoch == 1 && !history.has_former_host()) {
    end_job(outcome);
  } else if (options.max_restarts == 0) {
    end_job(add_restart_refusal(outcome, ""));
  } else if (planner.count_retries(history) > options.max_restarts) {
    end_job(add_restart_refusal(
        outcome,
        format_text("--max-restarts {} reached without a new checkpoint of a later step", options.max_restarts)));
  } else {
    restart_or_time_out(planner, cause, outcome, history);
  }
}

// An agent that exits after its ranks, or at an interrupt, is no failure of those ranks.
std::string Coordinator::format_further_failures(const RestartPlanner& planner, StopCause cause) const {
  const int own_index = runtime_.get_header().sender_index;
  std::string text;
  for (const Verdict& loss : planner.list_unreported_losses(cause)) {
    const StopCause failure = describe_cause_for_job(loss, view_, own_index);
    append_line(text, failure.text);
    std::ranges::copy(failure.failed_ranks, std::back_inserter(cause.failed_ranks));
  }
  StopState state = gossip_.get_stop_state();
  state.cause = cause;
  std::erase_if(state.exited_members, [&](int index) {
    return cause.kind != StopKind::kFailure || statuses_->find_result(index) != nullptr;
  });
  append_line(text, describe_further_failures(state, view_, own_index).value_or(StopCause()).text);
  return text;
}

// After an interrupt, ranks may wait for a lost node in their final save.
bool Coordinator::should_detect_failures() const {
  const StopState& stop_state = gossip_.get_stop_state();
  if (runtime_.options.failure_timeout == Duration::zero()) return false;
  if (!stop_state.cause) return true;
  if (get_stop_kind(*stop_state.cause) != StopKind::kInterrupt || !stop_state.failed_ranks.is_empty()) return false;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_->is_responsive(index) && statuses_->find_result(index) == nullptr) return true;
  }
  return false;
}

// Returns false if only a restart from the checkpoint is possible now. The hosts that a move has drained ask for
// admission again, which its reversal must await.
bool Coordinator::continue_move(const RestartPlanner& planner, Move move, const JobOutcome& outcome,
                                const RestartHistory& history) {
  Electorate electorate = planner.find_electorate();
  if (!planner.can_ranks_continue(move) || !electorate.can_form_quorum()) return false;
  if (!move_time_) move_time_ = runtime_.get_time();
  if (runtime_.get_elapsed(*move_time_) > runtime_.options.restart_timeout + runtime_.get_silence_limit()) return false;
  if (planner.has_undecided_spare()) return true;
  std::optional<RestartPlan> plan = planner.assign_moved_nodes(move, history);
  if (!plan && move.is_reversed()) return runtime_.get_elapsed(*move_time_) < runtime_.get_silence_limit();
  if (!plan) {
    move.error_text = "a new host has stopped answering: " + format_host_list(planner.list_absent_destinations(move));
    plan = planner.assign_moved_nodes(move, history);
  }
  if (plan && proposer_.is_idle()) start_ballot(planner, std::move(*plan), std::move(electorate), outcome);
  return plan.has_value();
}

void Coordinator::restart_or_time_out(const RestartPlanner& planner, const StopCause& cause, const JobOutcome& outcome,
                                      const RestartHistory& history) {
  const JobOptions& options = runtime_.options;
  if (!planner.find_electorate().can_form_quorum()) minority_time_ = runtime_.get_time();
  std::optional<MemberAssignment> assignment = planner.assign_members(cause, history);
  if (assignment && cause.incomplete_nodes && !assignment->recall_former_hosts(*cause.incomplete_nodes)) {
    if (!planner.may_former_host_return()) return end_job(add_restart_refusal(outcome, ""));
    assignment.reset();
  }
  if (assignment && assignment->has_new_vacancy()) {
    if (planner.may_use_survivors() && planner.find_electorate().can_form_quorum()) could_restart_ = true;
    if (!planner.may_use_survivors() || should_wait_for_lost_nodes(planner, *assignment)) assignment.reset();
  }
  Electorate electorate = assignment ? planner.find_electorate() : Electorate{view_.get_member_count()};
  const bool can_restart = assignment && electorate.can_form_quorum();
  // A node whose disk has failed exits. Until then, or if most disks stall, the job waits for the votes.
  if (can_restart && has_stalled_node()) restart_deadline_ = std::max(*restart_deadline_, runtime_.get_time());
  // The timeout limits the wait for hosts. It interrupts neither a ballot among those that are present, nor the
  // verdict on one that leaves meanwhile or on a silent spare.
  could_restart_ |= can_restart;
  const bool is_spare_awaited = planner.has_undecided_spare() || !planner.list_suspected_spares().empty();
  const Duration ballot_allowance =
      could_restart_ || is_spare_awaited ? 3 * runtime_.get_silence_limit() : Duration::zero();
  if (runtime_.get_time() > *restart_deadline_ + ballot_allowance) {
    end_job(add_restart_refusal(outcome, explain_restart_timeout(planner, view_, cause, options.restart_timeout)));
  } else if (can_restart && proposer_.is_idle()) {
    propose_plan(planner, assignment->create_plan(), std::move(electorate), outcome);
  }
}

// The lease of a silent node lasts longer than kRerunWait, so that wait delays only the restart after an exit.
bool Coordinator::should_wait_for_lost_nodes(const RestartPlanner& planner, const MemberAssignment& assignment) const {
  const Duration remaining_time = *restart_deadline_ - runtime_.get_time();
  if (!planner.may_lost_node_return() || remaining_time < Duration::zero()) return false;
  // After a power loss or a partition, the hosts return one by one.
  if (minority_time_ && runtime_.get_elapsed(*minority_time_) < kRerunWait) return true;
  const auto* verdict = std::get_if<Verdict>(&*gossip_.get_stop_state().cause);
  const double absence_s = convert_to_seconds(runtime_.options.restart_timeout - remaining_time) +
                           (verdict != nullptr ? verdict->silence_s : 0);
  return absence_s < convert_to_seconds(kRerunWait) || !planner.place_ranks(assignment.create_plan());
}

void Coordinator::propose_plan(const RestartPlanner& planner, RestartPlan plan, Electorate electorate,
                               const JobOutcome& outcome) {
  const std::string host_changes = std::exchange(plan.restart_text, outcome.text);
  append_line(plan.restart_text, host_changes);
  const CheckpointSummary& checkpoint = gossip_.get_stop_state().checkpoint;
  if (!plan.hosts.vacant_node_numbers.empty() || checkpoint.image_nodes) {
    plan.hosts.placement = planner.place_ranks(plan);
    if (!plan.hosts.placement) {
      const Placement& placement = runtime_.options.placement;
      const std::int64_t node_count = placement.get_node_count() - std::ssize(plan.hosts.vacant_node_numbers);
      const bool fits_limit = node_count * runtime_.options.max_local_rank_count >= placement.get_rank_count();
      return end_job(add_restart_refusal(
          outcome, format_text("no spare is left, and the remaining nodes lack the {} for the ranks of {}",
                               fits_limit ? "memory" : "file descriptors",
                               format_node_list(
                                   {plan.hosts.vacant_node_numbers.begin(), plan.hosts.vacant_node_numbers.end()}))));
    }
    if (plan.hosts.placement->get_node_count() <
        checkpoint.get_max_host_count(runtime_.options.placement.get_node_count()))
      append_line(plan.restart_text, describe_survivor_placement(plan, runtime_.options.placement));
  }
  start_ballot(planner, std::move(plan), std::move(electorate), outcome);
}

void Coordinator::start_ballot(const RestartPlanner& planner, RestartPlan plan, Electorate electorate,
                               const JobOutcome& outcome) {
  record_phase("assigned");
  // As a mere requester, a spare would have no vote in the next restart.
  std::ranges::copy(planner.list_suspected_spares(), std::back_inserter(plan.spares));
  const std::optional<double> start_delay_s = fence_lost_nodes(planner, electorate);
  if (!start_delay_s) return;
  plan.start_delay_s = *start_delay_s;
  plan.plan_id = runtime_.draw_id();
  plan.checkpoint = gossip_.get_stop_state().checkpoint;
  plan.input = gossip_.get_stop_state().input;
  // Rank 0 has not started, and the input is still that of its first host.
  if (plan.input == InputSummary()) plan.input.source_incarnation = view_.roster.nodes.front().incarnation;
  plan.profile = outcome.profile;
  record_phase("proposed");
  proposer_.start_ballot(std::move(electorate), std::move(plan));
}

// Returns the time until the leases of the nodes that may still have ranks expire, once the voters have sealed.
std::optional<double> Coordinator::fence_lost_nodes(const RestartPlanner& planner, const Electorate& electorate) {
  std::vector<int> lost_node_indices = planner.list_unavailable_nodes();
  std::erase_if(lost_node_indices, [&](int index) {
    return gossip_.get_stop_state().exited_members.contains(index) || statuses_->find_result(index) != nullptr;
  });
  const std::optional<double> start_delay_s = leases_.find_start_delay_s(lost_node_indices, electorate);
  if (!start_delay_s && leases_.request_seals()) send_polls();
  return start_delay_s;
}

std::vector<AttemptResult> Coordinator::list_results() const {
  std::vector<AttemptResult> results;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (const AttemptResult* result = statuses_->find_result(index)) results.push_back(*result);
  }
  return results;
}

// After a failure, the members that this coordinator does not hear may be a quorum that restarts the job.
void Coordinator::end_job(JobOutcome outcome) {
  const StopState& stop_state = gossip_.get_stop_state();
  const bool may_restart = stop_state.cause && get_stop_kind(*stop_state.cause) == StopKind::kFailure &&
                           !stop_state.has_deadlock && runtime_.options.max_restarts > 0;
  const EndScope minority_scope = may_restart ? EndScope::kLocal : EndScope::kEpoch;
  runtime_.send(runtime_.get_self(), JobEnd{std::move(outcome), has_quorum() ? EndScope::kJob : minority_scope});
}

}  // namespace libra::membership
