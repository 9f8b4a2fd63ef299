#include "deadlock/report_batch.h"

#include <iterator>
#include <utility>

namespace libra {
namespace {

struct EncodedBatch {
  std::vector<WaitReport> reports;  // without their sets
  std::vector<RankSet> sets;
  std::vector<std::uint32_t> set_indices;  // in the order of visit_sets

  LIBRA_FIELDS(reports, sets, set_indices)
};

template <typename Visitor>
void visit_sets(std::vector<WaitReport>& reports, const Visitor& visitor) {
  for (WaitReport& report : reports) {
    for (std::vector<WaitClause>* clauses : {&report.call_clauses, &report.task_clauses}) {
      for (WaitClause& clause : *clauses) {
        for (WaitEdge& edge : clause) visitor(edge.alternatives);
      }
    }
  }
}

}  // namespace

void ReportBatch::add_reports(std::vector<WaitReport> reports) {
  visit_sets(reports, [this](RankSet& ranks) { share_set(ranks); });
  std::ranges::move(reports, std::back_inserter(reports_));
}

void ReportBatch::add_encoded_reports(ByteView bytes) {
  auto batch = decode<EncodedBatch>(bytes);
  for (RankSet& ranks : batch.sets) share_set(ranks);
  std::size_t edge_index = 0;
  visit_sets(batch.reports, [&](RankSet& ranks) { ranks = batch.sets.at(batch.set_indices.at(edge_index++)); });
  std::ranges::move(batch.reports, std::back_inserter(reports_));
}

Bytes encode_reports(std::vector<WaitReport> reports) {
  EncodedBatch batch{std::move(reports)};
  std::map<RankSet, std::uint32_t> indices;
  visit_sets(batch.reports, [&](RankSet& ranks) {
    const auto [entry, is_new] = indices.try_emplace(std::exchange(ranks, {}), batch.sets.size());
    if (is_new) batch.sets.push_back(entry->first);
    batch.set_indices.push_back(entry->second);
  });
  return encode(batch);
}

}  // namespace libra
