#include "deadlock/stopped_ranks.h"

#include <algorithm>

namespace libra {

void StoppedRanks::add_rank(const WaitReport& report, const std::string& error_text) {
  ranks_.insert(report.rank);
  if (report.has_staged_any) staging_ranks_.insert(report.rank);
  error_texts_[report.rank] = error_text;
  for (const auto& [peer, count] : report.packet_counts.sent_to_other_ranks) {
    sent_packet_counts_[peer] += count;
    last_arrivals_.erase(peer);
  }
}

bool StoppedRanks::expects_data(const WaitReport& report) const {
  const auto sent = sent_packet_counts_.find(report.rank);
  if (sent == sent_packet_counts_.end()) return false;
  const auto is_staged_receive = [&](const WaitEdge* edge) {
    return edge->is_matched && !edge->is_send && !edge->is_library && staging_ranks_.contains(edge->peer);
  };
  return static_cast<std::int32_t>(sent->second - report.packet_counts.received_from_stopped_ranks) > 0 ||
         std::ranges::any_of(report.list_call_edges(), is_staged_receive);
}

bool StoppedRanks::may_reach(const WaitReport& report, TimePoint now) {
  if (!expects_data(report)) return false;
  const Arrival current{report.packet_counts.received_from_stopped_ranks, now};
  Arrival& last = last_arrivals_.try_emplace(report.rank, current).first->second;
  if (last.packet_count != current.packet_count) last = current;
  return now - last.time < std::chrono::milliseconds(kSuspicionDurationMs) || report.inactive_ms < kSuspicionDurationMs;
}

}  // namespace libra
