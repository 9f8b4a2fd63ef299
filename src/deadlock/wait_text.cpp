#include "deadlock/wait_text.h"

#include <algorithm>

namespace libra {
namespace {

constexpr std::size_t kMaxCycleTextLength = 280;
constexpr const char* kBufferingRemedy =
    "; a standard send is blocked at the send buffer limit (64 MiB per rank) or the receiver's limit for unexpected "
    "messages: post the receive first with MPI_Irecv, or use MPI_Sendrecv";

}  // namespace

std::string format_deadlock_error(const std::vector<int>& cycle, const BlockedWaits& waits) {
  std::string text = "deadlock: ";
  std::size_t listed_count = 0;
  while (listed_count < cycle.size() && text.size() < kMaxCycleTextLength) {
    text += format_text("rank {} -> ", cycle[listed_count++]);
  }
  text += listed_count == cycle.size() ? format_text("rank {}", cycle[0]) : format_text("... ({} ranks)", cycle.size());
  const auto needs_buffering = [&](int rank) { return waits.at(rank).edge->exceeds_buffering; };
  return std::any_of(cycle.begin(), cycle.end(), needs_buffering) ? text + kBufferingRemedy : text;
}

std::string format_cycle_details(const std::vector<int>& cycle, const BlockedWaits& waits) {
  std::string text;
  for (const int rank : cycle) {
    const BlockedWait& wait = waits.at(rank);
    text += format_text("\n  rank {} in {}: {}", rank, wait.report->call, describe_edge(*wait.edge));
  }
  return text;
}

std::string describe_edge(const WaitEdge& edge) {
  const std::string peer = edge.peer < 0 ? "MPI_ANY_SOURCE" : format_text("rank {}", edge.peer);
  const std::string tag = edge.is_library ? "collective"
                          : edge.tag < 0  ? "MPI_ANY_TAG"
                                          : format_text("tag {}", edge.tag);
  return format_text("{} {}, {}, {} bytes, on {}", edge.is_send ? "send to" : "receive from", peer, tag,
                     edge.byte_count, edge.communicator_name);
}

}  // namespace libra
