#include "deadlock/wait_text.h"

#include "deadlock/absent_ranks.h"
#include "deadlock/clause_compaction.h"

namespace libra {
namespace {

// The longest limit text then fits into an error string.
constexpr std::size_t kMaxCycleTextLength = 280;

// Names the limit that blocks a send of the cycle.
std::string find_limit_text(const std::vector<int>& cycle, const BlockedWaits& waits) {
  for (const int rank : cycle) {
    const BlockedWait& wait = waits.at(rank);
    const auto entry = wait.report->limit_texts.find(wait.next_rank);
    if (wait.edge->is_send && entry != wait.report->limit_texts.end()) return "; " + entry->second;
  }
  return "";
}

// Calls with different algorithms may wait for each other without meeting each other's data. Disjoint communicators can
// share a context, so only the two ends of an edge are compared.
std::optional<std::string> find_mismatch_text(const std::vector<int>& cycle, const BlockedWaits& waits) {
  for (const int rank : cycle) {
    const BlockedWait& wait = waits.at(rank);
    for (const ReportedCall& call : wait.report->collective_calls) {
      if (call.context != wait.edge->context) continue;
      for (const ReportedCall& other : waits.at(wait.next_rank).report->collective_calls) {
        if (other.context != call.context || other.sequence != call.sequence || other.id == call.id) continue;
        return format_text("; collective mismatch: {} of rank {} differs from {} of rank {}", call.description, rank,
                           other.description, wait.next_rank);
      }
    }
  }
  return std::nullopt;
}

std::string describe_window_wait(const WaitEdge& edge) {
  switch (edge.window_wait) {
    case WindowWait::kPost:
      return format_text("MPI_Win_post of rank {}", edge.peer);
    case WindowWait::kComplete:
      return format_text("MPI_Win_complete of rank {}", edge.peer);
    case WindowWait::kSharedLock:
      return format_text("the shared lock of rank {}", edge.peer);
    case WindowWait::kExclusiveLock:
      return format_text("the exclusive lock of rank {}", edge.peer);
    default:
      return format_text("a reply from rank {}", edge.peer);
  }
}

}  // namespace

std::string format_deadlock_error(const WaitCycle& entry, const BlockedWaits& waits,
                                  std::span<const WaitReport> active_reports) {
  const std::vector<int>& cycle = entry.cycle;
  std::string text = "deadlock: ";
  std::size_t listed_count = 0;
  while (listed_count < cycle.size() && text.size() < kMaxCycleTextLength) {
    text += format_text("rank {} -> ", cycle[listed_count++]);
  }
  text += listed_count == cycle.size() ? format_text("rank {}", cycle[0]) : format_text("... ({} ranks)", cycle.size());
  const std::string limit_text = find_limit_text(cycle, waits);
  return text + find_mismatch_text(cycle, waits)
                    .value_or(limit_text.empty() ? AbsentRanks::find(entry.ranks, waits).format_clause(active_reports)
                                                 : limit_text);
}

std::string format_cycle_details(const std::vector<int>& cycle, const BlockedWaits& waits) {
  std::string text;
  for (const int rank : cycle) {
    const BlockedWait& wait = waits.at(rank);
    text += format_text("\n  rank {} in {}", rank, describe_wait(*wait.report, *wait.edge));
  }
  return text;
}

std::string describe_wait(const WaitReport& report, const WaitEdge& edge) {
  const std::string& call = edge.other_call.empty() ? report.call : edge.other_call;
  if (edge.is_generalized) return format_text("{}: a generalized request without MPI_Grequest_complete", call);
  if (edge.required_sequence) {
    return format_text("{}: a collective that the next rank has not started, on {}", call, edge.communicator_name);
  }
  if (edge.group != EdgeGroup::kNone) {
    return format_text("{}: operations with {} ranks beyond the first {}", call, edge.alternatives.count_ranks(),
                       kMaxListedEdgeCount);
  }
  if (edge.window_wait != WindowWait::kNone)
    return format_text("{}: {}, on {}", call, describe_window_wait(edge), edge.communicator_name);
  const std::string peer = edge.peer < 0 ? "MPI_ANY_SOURCE" : format_text("rank {}", edge.peer);
  const std::string tag = edge.is_library ? "collective"
                          : edge.tag < 0  ? "MPI_ANY_TAG"
                                          : format_text("tag {}", edge.tag);
  return format_text("{}: {} {}, {}, {} bytes, on {}", call, edge.is_send ? "send to" : "receive from", peer, tag,
                     edge.byte_count, edge.communicator_name);
}

}  // namespace libra
