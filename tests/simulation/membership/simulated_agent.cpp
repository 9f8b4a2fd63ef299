#include "simulation/membership/simulated_agent.h"

#include <utility>

#include "simulation/membership/cluster.h"

namespace libra::simulation {
namespace {

// No two hosts agree on the lease time, and the rates of their clocks differ by up to 0.2%.
double get_clock_offset_s(int host) { return host % 2 == 0 ? 1000.0 * host : -1000.0 * host; }
double get_clock_rate(int host) { return 1 + 0.001 * (host % 3 - 1); }

}  // namespace

SimulatedAgent::SimulatedAgent(Cluster& cluster, int host_index, JobOptions job_options)
    : host(host_index),
      options(std::move(job_options)),
      cluster_(cluster),
      scheduler_(cluster.scheduler),
      membership_(options, *this) {}

void SimulatedAgent::post_event(std::function<void(Membership&)> event) {
  if (!is_alive_) return;
  if (is_paused()) return deferred_events_.push_back(std::move(event));
  event(membership_);
  if (is_copy_reported_ && membership_.has_ended()) kill();
}

void SimulatedAgent::pause(Duration duration) {
  scheduler_.trace_event("host {} pauses for {:.1f} s", host, convert_to_seconds(duration));
  ++pause_count_;
  scheduler_.schedule(duration, [this] {
    --pause_count_;
    for (auto& event : std::exchange(deferred_events_, {})) post_event(std::move(event));
  });
}

void SimulatedAgent::kill() {
  if (!std::exchange(is_alive_, false)) return;
  scheduler_.trace_event("host {} exits: {}", host, outcome ? outcome->text : "killed");
  cluster_.handle_agent_exit();
}

void SimulatedAgent::finish_preparation() {
  attempts.back().is_prepared = true;
  start_ranks_within_lease();
}

void SimulatedAgent::finish_ranks() {
  if (exit_delay == Duration::zero()) return end_ranks({.is_complete = true});
  attempts.back().has_finalized = true;
  schedule_for_attempt(get_time() + exit_delay, [this] { end_ranks({.is_complete = true}); });
}

void SimulatedAgent::end_ranks(AttemptResult result) {
  result.memory = {1, static_cast<std::uint64_t>(cluster_.config.max_ranks_per_host)};
  post_event([this, attempt_count = attempts.size(), result = std::move(result)](Membership& membership) {
    if (attempts.size() != attempt_count || !has_ranks()) return;
    if (has_disk_failed) return kill();
    attempts.back().has_ended = true;
    membership.handle_attempt_ended(result);
  });
}

bool SimulatedAgent::can_ranks_run() const {
  return has_ranks() && attempts.back().rank_start_time && read_lease_clock_s() < attempts.back().lease->expiry_time_s;
}

TimePoint SimulatedAgent::convert_lease_time(double time_s) const {
  const std::chrono::duration<double> elapsed((time_s - get_clock_offset_s(host)) / get_clock_rate(host));
  return TimePoint(std::chrono::ceil<Duration>(elapsed) + 1ns);
}

TimePoint SimulatedAgent::get_time() { return scheduler_.get_time(); }

double SimulatedAgent::get_lease_time_s() { return read_lease_clock_s(); }

void SimulatedAgent::set_timer(TimePoint deadline) {
  scheduler_.schedule(deadline - get_time(), [this, version = ++timer_version_] {
    if (version == timer_version_) post_event(&Membership::handle_timer);
  });
}

void SimulatedAgent::send_message(const std::string& address, ByteView message) {
  require(is_alive_ || !outcome, "a message follows the exit");
  ++sent_message_count;
  cluster_.route_message(*this, address, Bytes(message.begin(), message.end()));
}

void SimulatedAgent::persist_record(Bytes record, VoterRole) {
  require(!std::exchange(is_persisting_, true), "two persist requests are open");
  cluster_.get_disk(host).write_and_sync(std::move(record), [this] {
    is_persisting_ = false;
    post_event(&Membership::handle_record_persisted);
  });
  if (cluster_.on_persist) cluster_.on_persist(*this);
}

void SimulatedAgent::persist_last_record(Bytes record, VoterRole) {
  cluster_.get_disk(host).restore(std::move(record));
}

// One link per node, known only to one end, and for most node counts outside the overlay.
std::vector<int> SimulatedAgent::list_linked_nodes() {
  return {(attempts.back().node_index + kLinkDistance) % attempts.back().roster.placement.get_node_count()};
}

std::string SimulatedAgent::format_resume_hint() {
  return format_text("to resume, run: mpiexec --resume --node-index {}", options.slot);
}

void SimulatedAgent::start_attempt(const Roster& roster, int node_index) {
  require(!has_ranks(), "an attempt starts before the previous one has ended");
  require(roster.nodes.at(node_index).address == options.address, "node_index belongs to another agent");
  require(attempts.empty() || attempts.back().roster.epoch < roster.epoch, "the epoch does not increase");
  scheduler_.trace_event("host {} is node {} in epoch {}", host, roster.node_numbers[node_index], roster.epoch);
  attempts.push_back({roster, node_index, get_time()});
  if (roster.move) attempts.back().frozen_move_id = roster.move->id;
  cluster_.handle_attempt_start(*this);
  cluster_.workload->prepare_attempt(*this);
}

void SimulatedAgent::renew_lease(const Lease& lease) {
  require(has_ranks() && !attempts.back().is_lease_final, "renew_lease is called without ranks or after end_lease");
  if (!std::exchange(attempts.back().lease, lease)) {
    schedule_for_attempt(convert_lease_time(lease.start_time_s), [this] { start_ranks_within_lease(); });
  }
  start_ranks_within_lease();
  if (can_ranks_run()) cluster_.handle_running_ranks(*this);
}

void SimulatedAgent::end_lease() {
  require(has_ranks(), "end_lease is called without ranks");
  attempts.back().is_lease_final = true;
}

void SimulatedAgent::stop_attempt(const StopCause& cause) {
  require(has_ranks(), "stop_attempt is called without ranks");
  AttemptRecord& attempt = attempts.back();
  if (attempt.cause) return require(cause.kind < attempt.cause->kind, "a later cause has no earlier kind");
  scheduler_.trace_event("host {} stops: {}", host, cause.text);
  attempt.cause = cause;
  attempt.stop_time = get_time();
  if (attempt.has_finalized && cause.kind == StopKind::kFailure) return;
  AttemptResult result{.exit_status = 1, .is_isolated = is_isolated && cause.failure_kind == FailureKind::kCutLink};
  if (!cause.move || cause.move->id != attempt.frozen_move_id) attempt.frozen_move_id = 0;
  result.move_id = attempt.frozen_move_id;
  const std::uint64_t epoch = attempt.roster.epoch;
  if (cluster_.config.has_checkpoints) membership_.report_checkpoint({epoch, static_cast<std::int64_t>(epoch)});
  if (cause.kind == StopKind::kFailure) {
    result.fatal_errors = {{ErrorClass::kProcessAborted, cause.text, {attempt.node_index * kRanksPerNode}}};
  }
  const Duration delay =
      ignores_errors ? options.grace_period : scheduler_.draw_duration(Duration::zero(), cluster_.config.max_stop_time);
  schedule_for_attempt(get_time() + delay, [this, result] { end_ranks(result); });
}

void SimulatedAgent::handle_checkpoint(const CheckpointSummary& checkpoint) {
  cluster_.workload->handle_checkpoint(*this, checkpoint);
}

void SimulatedAgent::handle_members(const Roster& roster, const std::vector<Member>& spares) {
  cluster_.workload->handle_members(*this, roster, spares);
}

void SimulatedAgent::handle_loss_prediction(const LossPrediction& prediction) {
  cluster_.workload->handle_loss_prediction(*this, prediction);
}

void SimulatedAgent::deliver_notice(ByteView notice) {
  require(notices.emplace(notice.begin(), notice.end()).second, "a notice is delivered twice");
}

void SimulatedAgent::join_next_job() {
  kill();
  JobOptions next_options = options;
  next_options.random_seed = scheduler_.draw_bits();
  cluster_.start_agent(host, std::move(next_options));
}

void SimulatedAgent::end_job(const JobOutcome& job_outcome, bool is_job_reporter) {
  require(!outcome, "end_job is called twice");
  if (job_outcome.exit_status == 0) cluster_.handle_success(*this);
  outcome = job_outcome;
  is_reporter = is_job_reporter;
  cluster_.workload->handle_job_end(*this);
  if (!options.needs_all_nodes_at_end) return kill();
  is_copy_reported_ = is_without_node_index();
  scheduler_.schedule(cluster_.config.last_copy_time.value(), [this] {
    is_copy_reported_ = true;
    post_event([this](Membership& membership) { membership.report_last_copy(copy_error_text); });
  });
}

double SimulatedAgent::read_lease_clock_s() const {
  return get_clock_offset_s(host) + get_clock_rate(host) * convert_to_seconds(scheduler_.get_time().time_since_epoch());
}

void SimulatedAgent::start_ranks_within_lease() {
  AttemptRecord& attempt = attempts.back();
  const double now_s = read_lease_clock_s();
  if (attempt.rank_start_time || attempt.cause || !attempt.is_prepared || !attempt.lease) return;
  if (now_s < attempt.lease->start_time_s || now_s >= attempt.lease->expiry_time_s) return;
  attempt.rank_start_time = get_time();
  attempt.frozen_move_id = 0;
  cluster_.handle_rank_start(*this);
  cluster_.workload->start_ranks(*this);
}

// `action` runs unless the attempt has ended by then.
void SimulatedAgent::schedule_for_attempt(TimePoint time, std::function<void()> action) {
  const auto run_action = [this, attempt_count = attempts.size(), action = std::move(action)](Membership&) {
    if (attempts.size() == attempt_count && has_ranks()) action();
  };
  scheduler_.schedule(std::max(time - get_time(), Duration::zero()), [this, run_action] { post_event(run_action); });
}

}  // namespace libra::simulation
