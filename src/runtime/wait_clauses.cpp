#include "runtime/wait_clauses.h"

#include <algorithm>
#include <tuple>

#include "communicator/communicator.h"
#include "deadlock/clause_compaction.h"
#include "p2p/send_buffer.h"

namespace libra {
namespace {

using Operations = std::vector<PendingOperation>;

constexpr std::size_t kMaxListedDestinationCount = 256;

// Operations with equal keys are the same edge of the graph.
auto create_edge_key(const PendingOperation& operation) {
  const Envelope& envelope = operation.envelope;
  const int call_tag = is_library_context(envelope.context) ? envelope.tag : 0;
  return std::tuple(envelope.context, call_tag, envelope.peer, operation.is_send, operation.is_matched,
                    operation.buffering, operation.is_generalized, operation.window_wait);
}

RankSet create_peer_set(const Engine& engine, ContextId context) {
  const int rank_count = engine.get_placement().get_rank_count();
  const Communicator* communicator = find_communicator(engine, context);
  if (communicator == nullptr || communicator->get_peer_group().get_size() == rank_count) {
    return RankSet({RankRange{0, 1, rank_count}});
  }
  std::vector<RankRange> ranges;
  for (const RangeMap::Run& run : communicator->get_peer_group().get_ranges()) {
    ranges.push_back({run.first_value, run.value_stride, run.count});
  }
  return RankSet(std::move(ranges));
}

// Leaves out repeated edges and repeated clauses, so its memory does not grow with the number of requests.
class ClauseBuilder {
 public:
  ClauseBuilder(const Engine& engine, WaitReport& report)
      : engine_(engine), report_(report), staged_destinations_(engine.get_inspector().list_staged_destinations()) {}

  // Not for a task, which can continue before all members have started. A later call implies the earlier ones.
  void add_required_members(const Operations& operations) {
    for (const PendingOperation& operation : operations) {
      if (!operation.required_members) continue;
      const RequiredMembers& members = *operation.required_members;
      const auto world_ranks = members.list_world_ranks ? members.list_world_ranks() : std::vector{members.world_rank};
      for (const int world_rank : world_ranks) {
        std::uint64_t& sequence = required_sequences_[{operation.envelope.context, world_rank}];
        sequence = std::max(sequence, members.sequence.value_or(kFinalizeSequence));
      }
      // Persistent calls start in any order, so each needs an edge of its own.
      if (members.sequence && members.execution_index && execution_edges_.size() < kMaxListedEdgeCount) {
        append_member_edge(operation.envelope.context, *members.sequence, members.execution_index,
                           {world_ranks.begin(), world_ranks.end()}, execution_edges_);
      }
    }
  }

  void add_operations(const Operations& operations) {
    for (const PendingOperation& operation : operations) {
      if (try_merge_receive(operation)) continue;
      if (keys_.insert(create_edge_key(operation)).second) operations_.push_back(operation);
      if (operation.buffering != Buffering::kWaitingForSpace || operation.is_matched) continue;
      min_waiting_byte_count_ = std::min(min_waiting_byte_count_.value_or(INT64_MAX), operation.byte_count);
    }
  }

  void end_clause() {
    if (!is_merged_source_.empty() || seen_clauses_.emplace(std::exchange(keys_, {}), required_sequences_).second) {
      WaitClause& clause = clauses_.emplace_back();
      clause.reserve(operations_.size());
      for (const PendingOperation& operation : operations_) clause.push_back(create_edge(operation));
      compact_clause(clause);
      if (!is_merged_source_.empty()) {
        clause.push_back({.group = EdgeGroup::kAll, .peer = -1, .alternatives = RankSet(is_merged_source_)});
      }
      std::map<std::pair<ContextId, std::uint64_t>, std::set<int>> ranks_by_call;
      for (const auto& [key, sequence] : required_sequences_) ranks_by_call[{key.first, sequence}].insert(key.second);
      for (const auto& [call, ranks] : ranks_by_call)
        append_member_edge(call.first, call.second, std::nullopt, ranks, clause);
      clause.insert(clause.end(), execution_edges_.begin(), execution_edges_.end());
    }
    execution_edges_.clear();
    required_sequences_.clear();
    keys_.clear();
    operations_.clear();
    is_merged_source_.clear();
  }

  std::vector<WaitClause> take_clauses() { return std::move(clauses_); }
  // Of the sends that wait for space in the send buffer, those that were left out included.
  std::optional<std::int64_t> get_min_waiting_byte_count() const { return min_waiting_byte_count_; }

 private:
  using EdgeKeys = std::set<decltype(create_edge_key({}))>;
  using RequiredSequences = std::map<std::pair<ContextId, int>, std::uint64_t>;  // by RequiredMembers::world_rank

  // compact_clause would merge these receives too, but building an edge for each costs a crowded host seconds per
  // survey.
  bool try_merge_receive(const PendingOperation& operation) {
    const Envelope& envelope = operation.envelope;
    if (operations_.size() < kMaxListedEdgeCount || operation.is_send || operation.is_matched ||
        envelope.peer == kAnySource || is_library_context(envelope.context) ||
        keys_.contains(create_edge_key(operation))) {
      return false;
    }
    if (is_merged_source_.empty()) is_merged_source_.resize(engine_.get_placement().get_rank_count());
    is_merged_source_[envelope.peer] = true;
    return true;
  }

  void append_member_edge(ContextId context, std::uint64_t sequence, std::optional<std::uint64_t> execution_index,
                          const std::set<int>& world_ranks, WaitClause& clause) const {
    if (world_ranks.empty() || find_communicator(engine_, context) == nullptr) return;
    const bool needs_all = world_ranks.contains(RequiredMembers::kAll);
    clause.push_back({.group = EdgeGroup::kAll,
                      .peer = -1,
                      .context = context,
                      .communicator_name = describe_context(engine_, context),
                      .alternatives = needs_all ? create_peer_set(engine_, context) : RankSet(world_ranks),
                      .required_sequence = sequence,
                      .required_execution_index = execution_index});
  }

  WaitEdge create_edge(const PendingOperation& operation) {
    if (operation.is_generalized) return {.peer = engine_.get_rank(), .is_generalized = true};
    const Envelope& envelope = operation.envelope;
    WaitEdge edge{.is_send = operation.is_send,
                  .is_library = is_library_context(envelope.context),
                  .is_matched = operation.is_matched,
                  .peer = envelope.peer,
                  .tag = envelope.tag,
                  .context = envelope.context,
                  .byte_count = operation.byte_count,
                  .communicator_name = describe_context(engine_, envelope.context),
                  .window_wait = operation.window_wait};
    if (envelope.peer == kAnySource) edge.alternatives = create_peer_set(engine_, envelope.context);
    if (operation.buffering == Buffering::kWaitingForSpace) edge.alternatives = staged_destinations_;
    if (operation.buffering != Buffering::kNotAllowed && !operation.is_matched) {
      report_.add_limit_text(envelope.peer, engine_.get_inspector().describe_buffering_limit(operation));
    }
    return edge;
  }

  const Engine& engine_;
  WaitReport& report_;
  const RankSet staged_destinations_;
  std::optional<std::int64_t> min_waiting_byte_count_;
  EdgeKeys keys_;  // this and the next four: of the open clause
  Operations operations_;
  std::vector<bool> is_merged_source_;  // by world rank; empty without any
  RequiredSequences required_sequences_;
  std::vector<WaitEdge> execution_edges_;
  std::set<std::pair<EdgeKeys, RequiredSequences>> seen_clauses_;
  std::vector<WaitClause> clauses_;
};

// Returns the free bytes of the send buffer. Those of the destinations that the report does not list count as free.
std::int64_t add_staged_byte_counts(const Engine& engine, WaitReport& report) {
  const auto counts_by_destination = engine.get_inspector().get_send_buffer_usage().awaited_byte_counts;
  auto& counts = report.staged_byte_counts;
  counts.assign(counts_by_destination.begin(), counts_by_destination.end());
  std::ranges::sort(counts, std::greater(), &std::pair<int, int>::second);
  counts.resize(std::min(counts.size(), kMaxListedDestinationCount));
  std::int64_t free_byte_count = kSendBufferLimit;
  for (const auto& entry : counts) free_byte_count -= entry.second;
  return free_byte_count;
}

// A send counts with at most `max_byte_count`.
void set_missing_byte_counts(std::vector<WaitClause>& clauses, std::int64_t free_byte_count,
                             std::int64_t max_byte_count) {
  for (WaitClause& clause : clauses) {
    for (WaitEdge& edge : clause) {
      if (!edge.is_send || edge.alternatives.is_empty()) continue;
      edge.missing_byte_count = std::min(edge.byte_count, max_byte_count) - free_byte_count;
    }
  }
}

std::vector<WaitClause> create_call_clauses(const Engine& engine, const Wait& wait, WaitReport& report) {
  ClauseBuilder builder(engine, report);
  const bool has_one_clause = wait.kind == WaitKind::kAll || wait.probe != nullptr;
  if (wait.probe != nullptr) builder.add_operations({{.envelope = *wait.probe}});
  Operations operations;
  for (const Request* request : wait.requests) {
    if (request == nullptr) continue;
    if (request->is_complete()) {
      if (wait.kind == WaitKind::kAny) builder.end_clause();
      continue;
    }
    operations.clear();
    request->collect_pending_operations(operations);
    builder.add_operations(operations);
    builder.add_required_members(operations);
    if (!has_one_clause) builder.end_clause();
  }
  if (has_one_clause) builder.end_clause();
  std::vector<WaitClause> clauses = builder.take_clauses();
  if (const std::optional<std::int64_t> min_byte_count = builder.get_min_waiting_byte_count()) {
    // An edge stands for all sends to its peer, and the shortest send ends a wait for any.
    set_missing_byte_counts(clauses, add_staged_byte_counts(engine, report),
                            has_one_clause ? INT64_MAX : *min_byte_count);
  }
  compact_call_clauses(clauses);
  return clauses;
}

// A thread that waits only for MPI_ANY_SOURCE is a listener. It says nothing about a rank with another wait.
void add_other_threads(const Engine& engine, const Wait& own_wait, WaitReport& report) {
  std::vector<WaitClause>& clauses = report.call_clauses;
  const auto is_listening = [](const WaitClause& clause) {
    return std::ranges::all_of(clause, [](const WaitEdge& edge) { return edge.is_wildcard(); });
  };
  std::vector<WaitClause> listener_clauses;
  if (std::ranges::all_of(clauses, is_listening)) listener_clauses.swap(clauses);
  for (const Wait* wait : engine.get_inspector().get_thread_waits()) {
    if (wait == &own_wait) continue;
    std::vector<WaitClause> thread_clauses = create_call_clauses(engine, *wait, report);
    auto& output = std::ranges::all_of(thread_clauses, is_listening) ? listener_clauses : clauses;
    for (WaitClause& clause : thread_clauses) {
      for (WaitEdge& edge : clause) edge.other_call = wait->call;
      output.push_back(std::move(clause));
    }
  }
  if (clauses.empty()) clauses = std::move(listener_clauses);
}

}  // namespace

void add_wait_clauses(const Engine& engine, const Wait& wait, WaitReport& report) {
  report.call_clauses = create_call_clauses(engine, wait, report);
  if (!report.is_conclusive) add_other_threads(engine, wait, report);
  ClauseBuilder builder(engine, report);
  for (const Operations& operations : engine.get_inspector().list_task_operations()) {
    builder.add_operations(operations);
    builder.end_clause();
  }
  report.task_clauses = builder.take_clauses();
}

}  // namespace libra
