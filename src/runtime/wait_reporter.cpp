#include "runtime/wait_reporter.h"

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <tuple>

#include "communicator/communicator.h"
#include "deadlock/wait_text.h"
#include "transport/agent_connection.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

using Operations = std::vector<PendingOperation>;

// Leaving out edges of a clause can delay a verdict until other edges have completed, but never causes one.
constexpr std::size_t kMaxClauseSize = 1024;

// Operations with equal keys are the same edge of the graph.
auto create_edge_key(const PendingOperation& operation) {
  const Envelope& envelope = operation.envelope;
  const int call_tag = is_library_context(envelope.context) ? envelope.tag : 0;
  return std::tuple(envelope.context, call_tag, envelope.peer, operation.is_send, operation.is_matched,
                    operation.buffering);
}

std::vector<RankRange> list_wildcard_candidates(const Engine& engine, ContextId context) {
  const Communicator* communicator = find_communicator(engine, context);
  if (communicator == nullptr) return {{0, 1, engine.get_placement().get_rank_count()}};
  std::vector<RankRange> ranges;
  for (const RangeMap::Run& run : communicator->get_peer_group().get_ranges()) {
    ranges.push_back({run.first_value, run.count > 1 ? run.value_stride : 1, run.count});
  }
  return ranges;
}

WaitEdge create_edge(const Engine& engine, const PendingOperation& operation) {
  const Envelope& envelope = operation.envelope;
  WaitEdge edge{.is_send = operation.is_send,
                .is_library = is_library_context(envelope.context),
                .is_matched = operation.is_matched,
                .exceeds_buffering = operation.buffering != Buffering::kNotAllowed,
                .peer = envelope.peer,
                .tag = envelope.tag,
                .context = envelope.context,
                .byte_count = operation.byte_count,
                .communicator_name = describe_context(engine, envelope.context)};
  if (envelope.peer == kAnySource) edge.alternatives = list_wildcard_candidates(engine, envelope.context);
  if (operation.buffering == Buffering::kWaitingForSpace) {
    for (const int rank : engine.list_staged_destinations()) edge.alternatives.push_back({rank});
  }
  return edge;
}

// Leaves out repeated edges and repeated clauses.
std::vector<WaitClause> create_clauses(const Engine& engine, const std::vector<Operations>& operation_lists) {
  using EdgeKeys = std::set<decltype(create_edge_key({}))>;
  std::set<EdgeKeys> seen_clauses;
  std::vector<WaitClause> clauses;
  for (const Operations& operations : operation_lists) {
    EdgeKeys keys;
    WaitClause clause;
    for (const PendingOperation& operation : operations) {
      if (clause.size() == kMaxClauseSize) break;
      if (keys.insert(create_edge_key(operation)).second) clause.push_back(create_edge(engine, operation));
    }
    if (seen_clauses.insert(std::move(keys)).second) clauses.push_back(std::move(clause));
  }
  return clauses;
}

std::vector<Operations> list_call_operations(const Wait& wait) {
  if (wait.probe != nullptr) return {{{.envelope = *wait.probe}}};
  std::vector<Operations> lists(wait.kind == WaitKind::kAll ? 1 : 0);
  for (const Request* request : wait.requests) {
    if (request == nullptr || request->is_complete()) continue;
    request->collect_pending_operations(wait.kind == WaitKind::kAll ? lists[0] : lists.emplace_back());
  }
  return lists;
}

bool has_other_program_threads(const Engine& engine) {
  if (!engine.is_multithreaded()) return false;
  std::error_code error;
  const auto thread_count = std::distance(std::filesystem::directory_iterator("/proc/self/task", error), {});
  return error || thread_count > 1 + get_library_thread_count();
}

PacketCounts count_packets(const Engine& engine, const WaitQuery& query) {
  PacketCounts counts;
  for (const PeerTraffic& peer : engine.list_peer_traffic()) {
    counts.add_peer(query, peer.rank, peer.sent_packet_count, peer.received_packet_count, peer.has_backlog);
  }
  return counts;
}

WaitReport create_report(const Engine& engine, const Wait& wait, const WaitQuery& query) {
  return {.rank = engine.get_rank(),
          .activity_count = engine.get_agent_connection().get_status().activity_count.load(),
          .call = wait.call,
          .is_conclusive = wait.kind != WaitKind::kTest && !has_other_program_threads(engine),
          .call_clauses = create_clauses(engine, list_call_operations(wait)),
          .task_clauses = create_clauses(engine, engine.list_task_operations()),
          .packet_counts = count_packets(engine, query)};
}

// The engine has just found its mailbox empty, so a single rank has nothing in flight.
void detect_own_deadlock(const Engine& engine, const Wait& wait) {
  const WaitReport report = create_report(engine, wait, {});
  const BlockedWaits waits = find_blocked_waits({&report, 1}, 1, {}, WaitCriterion::kCertain);
  if (waits.empty()) return;
  const std::string text = format_deadlock_error({0}, waits);
  std::fprintf(stderr, "libra: %s%s\n", text.c_str(), format_cycle_details({0}, waits).c_str());
  const NodeSegment& segment = engine.get_agent_connection().get_segment();
  segment.record_deadlock(0, text);
  segment.raise_error(0);
}

}  // namespace

void WaitReporter::handle_idle_wait(const Wait& wait) {
  AgentConnection& connection = engine_.get_agent_connection();
  if (!connection.has_agent()) return detect_own_deadlock(engine_, wait);
  const std::optional<ControlMessage> message = connection.receive_message(ControlService::kDeadlock);
  if (!message) return;
  WaitReport report = create_report(engine_, wait, decode<WaitQuery>(message->body));
  if (encode(report).size() > kMaxWaitReportSize) report.call_clauses = report.task_clauses = {};
  connection.send_message(ControlService::kDeadlock, encode(report));
}

}  // namespace libra
