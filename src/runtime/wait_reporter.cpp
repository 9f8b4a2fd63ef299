#include "runtime/wait_reporter.h"

#include <sys/resource.h>

#include <cstdio>
#include <ctime>

#include "communicator/communicator.h"
#include "communicator/context.h"
#include "deadlock/clause_compaction.h"
#include "deadlock/wait_text.h"
#include "runtime/wait_clauses.h"
#include "transport/agent_connection.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr std::size_t kReservedRangeSize = 2 * kMiB;
constexpr std::size_t kMaxReportedCallCount = 8;
constexpr std::size_t kMaxMissingCommunicatorCount = 16;

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

PacketCounts count_packets(const Engine& engine, const WaitQuery& query) {
  PacketCounts counts;
  for (const PeerTraffic& peer : engine.get_inspector().list_peer_traffic()) {
    counts.add_peer(query, peer.rank, peer.sent_packet_count, peer.received_packet_count,
                    peer.has_backlog || peer.has_active_receive);
  }
  return counts;
}

// A rank cannot tell whether it is a member of a communicator that it lacks, so those entries have a limit.
std::map<std::uint64_t, std::uint64_t> count_collectives(const Engine& engine, const WaitQuery& query) {
  std::map<std::uint64_t, std::uint64_t> counts;
  std::size_t missing_count = 0;
  for (const ContextId context : query.contexts) {
    if (const Communicator* communicator = find_communicator(engine, context)) {
      counts[context] = communicator->get_collective_count();
    } else if (missing_count++ < kMaxMissingCommunicatorCount) {
      if (const auto count = find_final_collective_count(engine, context)) counts[context] = *count;
    }
  }
  return counts;
}

// Without clauses the rank counts as running.
WaitReport create_empty_report(const Engine& engine) {
  return {.rank = engine.get_rank(),
          .activity_count = engine.get_agent_connection().get_status().activity_count.load()};
}

WaitReport create_report(Engine& engine, IdleProgramCheck& idle_check, const Wait& wait, const WaitQuery& query) {
  WaitReport report = create_empty_report(engine);
  report.call = wait.call;
  const bool has_other_callers = engine.is_multithreaded() && has_several_program_threads();
  report.is_conclusive = wait.kind != WaitKind::kTest && (!has_other_callers || idle_check.is_program_idle());
  report.packet_counts = count_packets(engine, query);
  report.has_staged_any = engine.get_inspector().get_send_buffer_usage().has_staged_any;
  report.collective_counts = count_collectives(engine, query);
  for (const auto& [context, sequence] : query.persistent_calls) {
    Communicator* communicator = find_communicator(engine, context);
    if (communicator == nullptr) continue;
    const auto& counts = communicator->get_execution_counts();
    if (const auto entry = counts.find(sequence); entry != counts.end())
      report.execution_counts[{context, sequence}] = entry->second;
  }
  for (PendingCall& call : engine.get_inspector().list_pending_calls(kMaxReportedCallCount)) {
    report.collective_calls.push_back({call.context, call.sequence, call.id, std::move(call.description)});
  }
  add_wait_clauses(engine, wait, report);
  report.is_program_idle = report.is_conclusive &&
                           std::ranges::any_of(report.list_call_edges(), &WaitEdge::is_generalized) &&
                           idle_check.is_program_idle();
  // A thread that has exited since may have completed the request.
  if (report.is_program_idle) add_wait_clauses(engine, wait, report);
  return report;
}

}  // namespace

WaitReporter::WaitReporter(Engine& engine) : engine_(engine) {
  engine.set_wait_observer(*this);
  reserve_address_space();
}

void WaitReporter::handle_idle_wait(const Wait& wait) {
  AgentConnection& connection = engine_.get_agent_connection();
  if (!connection.has_agent()) return detect_own_deadlock(wait);
  const Duration start_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  reserved_range_.reset();
  answer_query(wait);
  reserve_address_space();
  reporting_time_ += read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time;
}

// The engine has just found its mailbox empty, so a single rank has nothing in flight.
void WaitReporter::detect_own_deadlock(const Wait& wait) {
  const WaitReport report = create_report(engine_, idle_check_, wait, {});
  const BlockedWaits waits = find_blocked_waits({&report, 1}, 1, {}, WaitCriterion::kCertain);
  if (waits.empty()) return;
  const std::string text = format_deadlock_error({{0}, {0}}, waits);
  std::fprintf(stderr, "libra: %s%s\n", text.c_str(), format_cycle_details({0}, waits).c_str());
  const NodeSegment& segment = engine_.get_agent_connection().get_segment();
  segment.record_deadlock(0, text);
  segment.raise_error(0);
}

// The agent asks again only after an answer, so a report that does not fit into memory is replaced by an empty one.
void WaitReporter::answer_query(const Wait& wait) {
  AgentConnection& connection = engine_.get_agent_connection();
  if (!probe_loop_.observe_wait(wait, engine_.get_inspector().count_operation_events(), Clock::now())) return;
  const std::optional<ControlMessage> message = connection.receive_message(ControlService::kDeadlock);
  if (!message) return;
  engine_.get_inspector().enable_polling_meter();
  const UsageSample usage = sample_usage();
  const Duration stall_duration = stall_timer_.add_sample(usage);
  const Duration inactive_duration = inactivity_timer_.add_sample({usage.time, usage.operation_count});
  Bytes body;
  try {
    const auto query = decode<WaitQuery>(message->body);
    WaitReport report = create_report(engine_, idle_check_, wait, query);
    add_probed_sources(wait, report);
    add_checkpoint_state(report);
    if (find_lock_) add_held_locks(query, report);
    report.stall_ms = std::chrono::duration_cast<std::chrono::milliseconds>(stall_duration).count();
    report.inactive_ms = std::chrono::duration_cast<std::chrono::milliseconds>(inactive_duration).count();
    body = encode(report);
  } catch (const std::exception&) {
    body = encode(create_empty_report(engine_));
  }
  connection.send_message(ControlService::kDeadlock, body);
}

void WaitReporter::add_probed_sources(const Wait& wait, WaitReport& report) const {
  if (!engine_.get_inspector().get_thread_waits().empty()) return;
  std::vector<WaitClause> clauses;
  for (const Envelope& envelope : probe_loop_.list_envelopes(engine_.get_rank())) {
    WaitReport probe_report;
    add_wait_clauses(engine_, {wait.call, wait.kind, {}, &envelope}, probe_report);
    clauses.push_back(std::move(probe_report.call_clauses.front()));
  }
  if (clauses.empty()) return;
  report.is_probing_several_sources = true;
  report.call_clauses = std::move(clauses);
  compact_call_clauses(report.call_clauses);
}

void WaitReporter::add_checkpoint_state(WaitReport& report) const {
  const Communicator* communicator = find_communicator(engine_, kWorldContext + kCheckpointContextOffset);
  if (communicator == nullptr || checkpointer_ == nullptr) return;
  report.checkpoint_sequence = communicator->get_collective_count();
  report.uses_checkpoints = checkpointer_->has_been_called();
  report.is_in_checkpoint_call = std::ranges::any_of(report.list_call_edges(), [&](const WaitEdge* edge) {
    return find_communicator(engine_, edge->context) == communicator;
  });
}

void WaitReporter::add_held_locks(const WaitQuery& query, WaitReport& report) const {
  for (const LockKey& lock : query.locks) {
    if (const std::optional<bool> is_exclusive = find_lock_(lock.first, lock.second))
      report.held_locks[lock] = *is_exclusive;
  }
}

UsageSample WaitReporter::sample_usage() const {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return {
      .time = Clock::now(),
      .operation_count = engine_.get_inspector().count_operation_events(),
      .cpu_time = read_cpu_time(CLOCK_PROCESS_CPUTIME_ID),
      .polling_time = engine_.get_inspector().get_polling_time() + reporting_time_,
      .sleep_count = usage.ru_nvcsw,
      .preemption_count = usage.ru_nivcsw,
      .system_time = std::chrono::seconds(usage.ru_stime.tv_sec) + std::chrono::microseconds(usage.ru_stime.tv_usec)};
}

void WaitReporter::reserve_address_space() {
  const int descriptor = engine_.get_agent_connection().get_segment().get_memory_descriptor();
  try {
    reserved_range_.emplace(descriptor, 0, kReservedRangeSize, PROT_NONE);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the allocator has kept the range.
  }
}

}  // namespace libra
