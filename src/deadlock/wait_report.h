// What a waiting rank tells its agent: its part of the AND/OR wait-for graph. Ranks are world ranks.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/window_wait.h"
#include "deadlock/rank_set.h"

namespace libra {

// Longer than any pause or cut that is not a failure.
inline constexpr std::int64_t kSuspicionDurationMs = 15'000;

// An edge that stands for the operations with several ranks needs any one of them, or all.
enum class EdgeGroup : std::uint8_t { kNone, kAny, kAll };

// The context and the tag of a collective call; empty for a message of the program.
using CallKey = std::optional<std::pair<std::uint64_t, int>>;

// The context of a persistent collective and the sequence number of its initialization.
using PersistentCallKey = std::pair<std::uint64_t, std::uint64_t>;

// The context of a window and the rank whose part is locked.
using LockKey = std::pair<std::uint64_t, int>;

// The sequence number of the collective calls in MPI_Finalize, which have none on their communicator.
inline constexpr std::uint64_t kFinalizeSequence = UINT64_MAX;

// One incomplete send, receive or probe, or a group of them.
struct WaitEdge {
  bool is_send = false;
  bool is_library = false;  // part of a collective call
  bool is_matched = false;  // needs only a peer that still communicates, and no further call of its program
  EdgeGroup group = EdgeGroup::kNone;
  int peer = 0;  // negative for MPI_ANY_SOURCE and for a group
  int tag = 0;   // negative for MPI_ANY_TAG
  std::uint64_t context = 0;
  std::int64_t byte_count = 0;
  std::string communicator_name;
  // The peers of a group, or else other ranks of which any one can complete it: the candidates of a wildcard, or those
  // that can free the send buffer.
  RankSet alternatives;
  std::string other_call;  // set if the edge belongs to another thread than the report's call
  // If set, the edge is no transfer: `alternatives` must all start the collective call with this number on `context`.
  std::optional<std::uint64_t> required_sequence;
  bool is_generalized = false;  // a generalized request; `peer` is the own rank
  // If positive, the send fits into the send buffer only after this many of WaitReport::staged_byte_counts are
  // received.
  std::int64_t missing_byte_count = 0;
  // If set, `required_sequence` initializes a persistent collective, and they must start this execution of it.
  std::optional<std::uint64_t> required_execution_index;
  // For a lock, the edge needs all ranks whose WaitReport::held_locks conflict with it, and nothing from `peer`.
  WindowWait window_wait = WindowWait::kNone;

  bool is_wildcard() const { return peer < 0 && group == EdgeGroup::kNone; }
  CallKey get_call_key() const { return is_library ? CallKey({context, tag}) : std::nullopt; }

  LIBRA_FIELDS(is_send, is_library, is_matched, group, peer, tag, context, byte_count, communicator_name, alternatives,
               other_call, required_sequence, is_generalized, missing_byte_count, required_execution_index, window_wait)
};

// Edges that must all complete. An empty clause can complete without other ranks.
using WaitClause = std::vector<WaitEdge>;

// The body of ControlService::kDeadlock from the agent. The rank answers with a WaitReport once it waits.
struct WaitQuery {
  std::vector<int> candidates;                      // ascending; without any, the report has no packet counts
  std::vector<int> stopped_ranks;                   // ascending
  std::vector<std::uint64_t> contexts;              // for WaitReport::collective_counts
  std::vector<PersistentCallKey> persistent_calls;  // for WaitReport::execution_counts
  std::vector<LockKey> locks;                       // for WaitReport::held_locks

  LIBRA_FIELDS(candidates, stopped_ranks, contexts, persistent_calls, locks)
};

// A rank's packets, modulo 2^32, by the role of the other end in a query.
struct PacketCounts {
  std::uint32_t sent_to_candidates = 0;
  std::uint32_t received_from_candidates = 0;
  bool has_backlog_for_candidates = false;  // or a receive from one in progress
  std::uint32_t received_from_stopped_ranks = 0;
  std::vector<std::pair<int, std::uint32_t>> sent_to_other_ranks;

  void add_peer(const WaitQuery& query, int peer, std::uint32_t sent_count, std::uint32_t received_count,
                bool has_backlog) {
    if (std::ranges::binary_search(query.candidates, peer)) {
      sent_to_candidates += sent_count;
      received_from_candidates += received_count;
      has_backlog_for_candidates |= has_backlog;
    } else if (std::ranges::binary_search(query.stopped_ranks, peer)) {
      received_from_stopped_ranks += received_count;
    } else if (!query.candidates.empty()) {
      sent_to_other_ranks.emplace_back(peer, sent_count);
    }
  }

  LIBRA_FIELDS(sent_to_candidates, received_from_candidates, has_backlog_for_candidates, received_from_stopped_ranks,
               sent_to_other_ranks)
};

// See PendingCall.
struct ReportedCall {
  std::uint64_t context = 0;
  std::uint64_t sequence = 0;
  std::uint64_t id = 0;
  std::string description;

  LIBRA_FIELDS(context, sequence, id, description)
};

struct WaitReport {
  int rank = 0;
  // Equal in two reports only if the rank has started no operation and no blocking call between them.
  std::uint64_t activity_count = 0;
  std::int64_t duration_ms = 0;          // since that count changed; the agent sets it
  std::string call;                      // empty if the rank did not answer
  bool is_conclusive = true;             // false in a Test loop, or if other threads may communicate
  std::vector<WaitClause> call_clauses;  // the call returns once any one completes
  std::vector<WaitClause> task_clauses;  // each lets the collective call of its edges continue
  PacketCounts packet_counts;
  std::int64_t stall_ms = 0;               // see StallTimer
  std::map<int, std::string> limit_texts;  // by peer: the limit that blocks a send to it, and the remedy
  std::int64_t inactive_ms = 0;            // like stall_ms, but computing does not reset it
  bool has_staged_any = false;             // so its agent may deliver messages after the rank has stopped
  std::map<std::uint64_t, std::uint64_t> collective_counts;  // by context of the query: the calls started
  bool is_program_idle = false;  // so nothing can complete its generalized requests; see IdleProgramCheck
  // The destinations with the most bytes in the send buffer, if a send waits for space.
  std::vector<std::pair<int, int>> staged_byte_counts;
  std::vector<ReportedCall> collective_calls;  // the latest incomplete ones
  std::map<PersistentCallKey, std::uint64_t>
      execution_counts;                     // the starts of the query's calls, unless they are freed
  bool is_probing_several_sources = false;  // a loop of nonblocking probes, with a call clause for each source
  bool is_in_checkpoint_call = false;       // a call edge belongs to a save or a restore
  bool uses_checkpoints = false;            // the rank has made any MPIX_Checkpoint call
  std::uint64_t checkpoint_sequence = 0;    // the collectives that its saves and restores have started
  std::map<LockKey, bool> held_locks;       // those of the query that the rank holds, and whether exclusively

  std::vector<const WaitEdge*> list_call_edges() const {
    std::vector<const WaitEdge*> edges;
    for (const WaitClause& clause : call_clauses) {
      for (const WaitEdge& edge : clause) edges.push_back(&edge);
    }
    return edges;
  }

  // The first text for a peer stays.
  void add_limit_text(int peer, std::string text) {
    constexpr std::size_t kMaxTextCount = 64;
    if (limit_texts.size() < kMaxTextCount) limit_texts.emplace(peer, std::move(text));
  }

  LIBRA_FIELDS(rank, activity_count, duration_ms, call, is_conclusive, call_clauses, task_clauses, packet_counts,
               stall_ms, limit_texts, inactive_ms, has_staged_any, collective_counts, is_program_idle,
               staged_byte_counts, collective_calls, execution_counts, is_probing_several_sources,
               is_in_checkpoint_call, uses_checkpoints, checkpoint_sequence, held_locks)
};

}  // namespace libra
