#include "deadlock/absent_ranks.h"

#include "base/rank_list.h"

namespace libra {

AbsentRanks AbsentRanks::find(const std::vector<int>& ranks, const BlockedWaits& waits) {
  AbsentRanks absent;
  for (const int rank : ranks) {
    const WaitReport* report = waits.at(rank).report;
    if (report->is_in_checkpoint_call && absent.caller == nullptr) absent.caller = report;
  }
  if (absent.caller == nullptr) return absent;
  for (const auto& [rank, wait] : waits) {
    if (absent.is_absent(*wait.report)) absent.reports.push_back(wait.report);
  }
  return absent;
}

bool AbsentRanks::is_absent(const WaitReport& report) const {
  return !report.is_in_checkpoint_call && report.checkpoint_sequence < caller->checkpoint_sequence;
}

// A rank in a blocking call is absent only because of the others.
bool AbsentRanks::has_timed_out() const {
  return !reports.empty() && std::ranges::all_of(reports, [this](const WaitReport* report) {
    const std::int64_t duration_ms = std::min({caller->duration_ms, report->duration_ms, report->stall_ms});
    return report->is_conclusive ||
           duration_ms >= (report->uses_checkpoints ? kInvolvedRankTimeoutMs : kUninvolvedRankTimeoutMs);
  }) && !std::ranges::all_of(reports, &WaitReport::is_conclusive);
}

std::string AbsentRanks::format_clause(std::span<const WaitReport> active_reports) const {
  constexpr std::size_t kMaxListLength = 30;
  if (reports.empty()) return "";
  std::vector<int> ranks(reports.size());
  std::ranges::transform(reports, ranks.begin(), &WaitReport::rank);
  for (const WaitReport& report : active_reports) {
    if (is_absent(report)) ranks.push_back(report.rank);
  }
  std::ranges::sort(ranks);
  return format_text(
      "; {} did not make the checkpoint call that rank {} waits for; if not every rank can, save process images with "
      "--checkpoint-mode image",
      format_rank_list(ranks, kMaxListLength), caller->rank);
}

}  // namespace libra
