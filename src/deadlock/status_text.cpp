#include "deadlock/status_text.h"

#include <algorithm>

#include "base/count_text.h"
#include "base/rank_list.h"
#include "deadlock/wait_text.h"

namespace libra {
namespace {

// A shorter wait is part of normal progress.
constexpr std::int64_t kMinStallMs = 1000;

std::vector<const WaitEdge*> list_edges(const WaitReport& report) {
  std::vector<const WaitEdge*> edges = report.list_call_edges();
  std::erase_if(edges, [](const WaitEdge* edge) { return edge->required_sequence.has_value(); });
  return edges;
}

bool is_stalled(const WaitReport& report) { return report.duration_ms >= kMinStallMs && !list_edges(report).empty(); }

// A long call without an edge waits for its agent.
std::string format_summary_without_edges(const std::vector<WaitReport>& reports) {
  const auto report = std::ranges::find_if(
      reports, [](const WaitReport& entry) { return entry.duration_ms >= kMinStallMs && !entry.call.empty(); });
  if (report == reports.end()) return "no rank has waited for 1 s or longer";
  return format_text("waiting for storage or the network in {}", report->call);
}

// `reports` is indexed by rank.
std::string format_summary(const std::vector<WaitReport>& reports) {
  std::set<RankRange> awaited_ranges;
  std::set<RankSet> visited_sets;
  for (const WaitReport& report : reports) {
    if (!is_stalled(report)) continue;
    for (const WaitEdge* edge : list_edges(report)) {
      if (edge->peer >= 0) awaited_ranges.insert({edge->peer});
      if (!visited_sets.insert(edge->alternatives).second) continue;
      awaited_ranges.insert(edge->alternatives.get_ranges().begin(), edge->alternatives.get_ranges().end());
    }
  }
  if (awaited_ranges.empty()) return format_summary_without_edges(reports);
  std::set<int> awaited_ranks;
  visit_ranks(awaited_ranges, [&](int rank) {
    if (!is_stalled(reports.at(rank))) awaited_ranks.insert(rank);
  });
  if (awaited_ranks.empty()) return "the waiting ranks wait for each other";
  return "waiting for " + format_rank_list({awaited_ranks.begin(), awaited_ranks.end()});
}

std::string format_rank_line(const WaitReport& report, int node_number) {
  const std::vector<const WaitEdge*> edges = list_edges(report);
  const std::string call = edges.empty() ? report.call : describe_wait(report, *edges[0]);
  std::string line = format_text("{:>6} {:>5} {:>9.1f}  {}", report.rank, node_number, report.duration_ms / 1e3,
                                 call.empty() ? "outside MPI" : call);
  int edge_count = 0;
  for (const WaitEdge* edge : edges)
    edge_count += edge->group == EdgeGroup::kNone ? 1 : edge->alternatives.count_ranks();
  if (edge_count > 1) line += format_text(" (and {} more)", edge_count - 1);
  return line + "\n";
}

}  // namespace

std::string format_job_status(std::vector<WaitReport> reports, const Placement& placement,
                              const std::vector<int>& node_numbers) {
  std::ranges::sort(reports, {}, &WaitReport::rank);
  std::string text =
      format_text("{} on {}: {}\n  rank  node   seconds  call\n", format_count(placement.get_rank_count(), "rank"),
                  format_count(placement.get_node_count(), "node"), format_summary(reports));
  for (const WaitReport& report : reports)
    text += format_rank_line(report, node_numbers[placement.get_node_index(report.rank)]);
  return text;
}

}  // namespace libra
