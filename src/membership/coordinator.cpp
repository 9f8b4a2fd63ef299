#include "membership/coordinator.h"

#include <algorithm>

#include "membership/diagnosis.h"
#include "membership/overlay.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

// A node that has just resumed looks like a set of cut links until its peers have reported again.
constexpr int kLinkCutConfirmationTicks = 4;

std::string explain_restart_timeout(const RestartPlanner& planner, Duration timeout) {
  std::string text = format_text("--restart-timeout of {:g} s expired", convert_to_seconds(timeout));
  const std::vector<int> missing_nodes = planner.list_unavailable_nodes();
  if (!missing_nodes.empty()) text += format_text(": {} missing", format_node_list(missing_nodes));
  const Electorate electorate = planner.find_electorate();
  if (electorate.can_form_quorum()) return text;
  return text + format_text("; only {} of {} agents can vote", electorate.voters.size(), electorate.member_count);
}

}  // namespace

Coordinator::Coordinator(Context& context, const View& view, const Gossip& gossip, const RequesterTable& requesters,
                         Leases& leases)
    : context_(context), view_(view), gossip_(gossip), requesters_(requesters), leases_(leases), proposer_(context) {}

void Coordinator::begin_term() {
  statuses_.emplace(context_, view_.get_member_count());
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
  if (statuses_->record_status(sender_index, std::move(status)) || has_sealed) decide_next_step();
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
    if (!gossip_.get_stop_state().exited_members.contains(index)) context_.send(member, ChosenPlan{plan});
  }
  const View next_view = view_.apply_plan(plan);
  for (int index = 0; index < next_view.get_member_count(); ++index) {
    const Member& member = next_view.get_member(index);
    if (!incarnations.contains(member.incarnation)) context_.send(member, next_view);
  }
}

void Coordinator::handle_refusal(int member_index) {
  if (statuses_) statuses_->record_refusal(member_index);
}

void Coordinator::send_polls() {
  if (!statuses_) return;
  const StopState& stop_state = gossip_.get_stop_state();
  leases_.prepare_offers();
  for (const int index : list_poll_order(view_.get_node_count(), view_.get_member_count())) {
    if (stop_state.exited_members.contains(index)) continue;
    context_.send(view_.get_member(index), Poll{statuses_->get_silence(index) < statuses_->get_reply_window(),
                                                stop_state, leases_.create_offer(index)});
  }
}

void Coordinator::decide_next_step() {
  if (!statuses_) return;
  if (const std::optional<Cause>& cause = gossip_.get_stop_state().cause) {
    decide_after_stop(
        describe_cause_for_job(*cause, view_, context_.options.placement, context_.get_header().sender_index));
    return;
  }
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_->find_result(index) == nullptr) return;
  }
  end_job(summarize_attempt(view_, std::nullopt, list_results()));
}

bool Coordinator::is_needed() const {
  if (statuses_->get_age() < statuses_->get_reply_window()) return true;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (statuses_->is_responsive(index) && statuses_->get_status(index).needs_coordinator) return true;
  }
  return false;
}

void Coordinator::check_for_failure() {
  const StopState& stop_state = gossip_.get_stop_state();
  if (stop_state.cause || context_.options.failure_timeout == Duration::zero()) return;
  std::optional<Verdict> verdict = diagnose_failure(context_, view_, *statuses_, stop_state.exited_members);
  const bool is_link_cut = verdict && verdict->kind == VerdictKind::kLinkCut;
  link_cut_tick_count_ = is_link_cut ? link_cut_tick_count_ + 1 : 0;
  if (verdict && (!is_link_cut || link_cut_tick_count_ >= kLinkCutConfirmationTicks)) {
    context_.send(context_.get_self(), GossipUpdate{{std::move(*verdict)}});
  }
}

void Coordinator::decide_after_stop(const StopCause& cause) {
  const JobOptions& options = context_.options;
  const RestartPlanner planner(context_, view_, *statuses_, gossip_.get_stop_state(), requesters_);
  const bool has_ended = planner.has_attempt_ended();
  // The restart timeout starts when the ranks have ended, or when they should have.
  const Duration stop_time = has_ended ? Duration::zero() : options.grace_period + context_.get_silence_limit();
  const TimePoint deadline = context_.get_time() + stop_time + options.restart_timeout;
  restart_deadline_ = std::min(restart_deadline_.value_or(deadline), deadline);
  if (!has_ended && context_.get_time() < *restart_deadline_) return;

  const std::vector<AttemptResult> results = list_results();
  const JobOutcome outcome = summarize_attempt(view_, cause, results);
  const int retry_count = std::ranges::any_of(results, &AttemptResult::has_new_checkpoint) ? 0 : view_.retry_count;
  if (cause.kind != StopKind::kFailure || gossip_.get_stop_state().has_deadlock) {
    end_job(outcome);
  } else if (options.max_restarts == 0) {
    end_job(add_restart_refusal(outcome, "", context_.host.format_resume_hint()));
  } else if (retry_count >= options.max_restarts) {
    const std::string reason = format_text("--max-restarts {} reached without a new checkpoint", options.max_restarts);
    end_job(add_restart_refusal(outcome, reason, context_.host.format_resume_hint()));
  } else {
    restart_or_time_out(planner, outcome, retry_count + 1);
  }
}

void Coordinator::restart_or_time_out(const RestartPlanner& planner, const JobOutcome& outcome, int retry_count) {
  const JobOptions& options = context_.options;
  std::optional<RestartPlan> plan = planner.assign_members();
  // Storage would refuse that attempt and end the job, so the lost hosts get time to return.
  if (plan && context_.get_time() < *restart_deadline_ && planner.loses_shards(*plan)) return;
  Electorate electorate = plan ? planner.find_electorate() : Electorate{view_.get_member_count()};
  const bool can_restart = plan && electorate.can_form_quorum();
  // The timeout limits the wait for hosts, and does not interrupt a ballot among those that are present.
  const Duration ballot_allowance = can_restart ? 3 * context_.get_silence_limit() : Duration::zero();
  if (context_.get_time() > *restart_deadline_ + ballot_allowance) {
    end_job(add_restart_refusal(outcome, explain_restart_timeout(planner, options.restart_timeout),
                                context_.host.format_resume_hint()));
  } else if (can_restart && proposer_.is_idle()) {
    const std::optional<double> start_delay_s = fence_lost_nodes(planner, electorate);
    if (!start_delay_s) return;
    plan->start_delay_s = *start_delay_s;
    plan->attempt_id = context_.draw_id();
    plan->retry_count = retry_count;
    plan->restart_text = outcome.text;
    plan->profile = outcome.profile;
    proposer_.start_ballot(std::move(electorate), std::move(*plan));
  }
}

// Returns the time until the leases of the nodes that may still have ranks expire, once the voters have sealed.
std::optional<double> Coordinator::fence_lost_nodes(const RestartPlanner& planner, const Electorate& electorate) {
  std::vector<int> lost_nodes = planner.list_unavailable_nodes();
  std::erase_if(lost_nodes, [&](int index) {
    return gossip_.get_stop_state().exited_members.contains(index) || statuses_->find_result(index) != nullptr;
  });
  const std::optional<double> start_delay_s = leases_.find_start_delay_s(lost_nodes, electorate);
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

void Coordinator::end_job(JobOutcome outcome) { context_.send(context_.get_self(), JobEnd{std::move(outcome)}); }

}  // namespace libra::membership
