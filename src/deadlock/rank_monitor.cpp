#include "deadlock/rank_monitor.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr Duration kMinIdleDuration = std::chrono::seconds(1);
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(1500);
constexpr Duration kMaxAnswerTimeout = std::chrono::seconds(6);
constexpr Duration kStatusAnswerTimeout = std::chrono::milliseconds(300);
constexpr Duration kMaxReportAge = std::chrono::seconds(8);

}  // namespace

RankMonitor::RankMonitor(DeadlockHost& host, int first_rank, int rank_count) : host_(host), first_rank_(first_rank) {
  for (int index = 0; index < rank_count; ++index) ranks_.push_back({first_rank + index, 0, host.get_time()});
}

void RankMonitor::sample_activity(Rank& rank, std::uint64_t activity_count) {
  if (activity_count <= rank.activity_count) return;
  rank.activity_count = activity_count;
  rank.activity_time = host_.get_time();
  rank.has_answered = false;
  rank.inconclusive_report.reset();
  rank.answer_delay = {};
}

// A rank without activity has not called MPI_Init, and may not be an MPI program.
bool RankMonitor::is_idle(const Rank& rank) const {
  return rank.activity_count > 0 && !rank.is_deadlocked && host_.get_time() - rank.activity_time >= kMinIdleDuration;
}

std::int64_t RankMonitor::get_idle_ms(const Rank& rank) const {
  return std::chrono::duration_cast<std::chrono::milliseconds>(host_.get_time() - rank.activity_time).count();
}

Duration RankMonitor::get_answer_timeout(const Rank& rank, const WaitQuery& query) {
  // A candidate for a verdict was just blocked, so a late one is short of CPU time rather than computing.
  if (!query.candidates.empty()) return kMaxAnswerTimeout;
  return std::clamp(3 * rank.answer_delay, kAnswerTimeout, kMaxAnswerTimeout);
}

void RankMonitor::query(Rank& rank, const WaitQuery& query) {
  if (rank.has_open_query) return;
  rank.has_open_query = true;
  rank.query_time = host_.get_time();
  host_.query_rank(rank.rank, query);
}

void RankMonitor::handle_tick() {
  for (Rank& rank : ranks_) {
    sample_activity(rank, host_.read_activity_count(rank.rank));
    if (is_idle(rank) && !rank.has_answered) query(rank, {});
  }
  finish_collections();
}

void RankMonitor::handle_report(WaitReport report) {
  Rank& rank = ranks_.at(report.rank - first_rank_);
  sample_activity(rank, report.activity_count);
  rank.has_open_query = false;
  rank.has_answered = report.activity_count == rank.activity_count;
  report.duration_ms = get_idle_ms(rank);
  rank.inconclusive_report = rank.has_answered && !report.is_conclusive ? std::optional(report) : std::nullopt;
  rank.report_time = host_.get_time();
  const bool was_blocked = report.is_conclusive && rank.activity_time <= rank.query_time;
  rank.answer_delay = was_blocked ? rank.report_time - rank.query_time : Duration();
  for (Collection& collection : collections_) {
    if (collection.unqueried_ranks.erase(report.rank) > 0) {
      query(rank, collection.query);
    } else if (collection.missing_ranks.erase(report.rank) > 0) {
      collection.reports.push_back(report);
    }
  }
  finish_collections();
}

bool RankMonitor::has_long_wait() const {
  return std::any_of(ranks_.begin(), ranks_.end(),
                     [&](const Rank& rank) { return rank.has_answered && !rank.has_open_query && is_idle(rank); });
}

// The next answer of a rank with an open query could predate this call, so it is queried again after that answer.
// Otherwise frequent status queries would prevent every verdict.
void RankMonitor::collect_long_waits(const WaitQuery& wait_query, ReportHandler handler) {
  Collection collection{
      .deadline = host_.get_time() + kAnswerTimeout, .handler = std::move(handler), .query = wait_query};
  const std::vector<int>& candidates = wait_query.candidates;
  for (Rank& rank : ranks_) {
    sample_activity(rank, host_.read_activity_count(rank.rank));
    if (!is_idle(rank)) continue;
    if (!candidates.empty() && !std::binary_search(candidates.begin(), candidates.end(), rank.rank)) continue;
    if (rank.has_open_query && host_.get_time() - rank.query_time >= get_answer_timeout(rank, wait_query)) {
      add_substitute_report(collection, rank);
      continue;
    }
    collection.missing_ranks.insert(rank.rank);
    collection.deadline = std::max(collection.deadline, host_.get_time() + get_answer_timeout(rank, wait_query));
    if (rank.has_open_query) collection.unqueried_ranks.insert(rank.rank);
    query(rank, wait_query);
  }
  collections_.push_back(std::move(collection));
  finish_collections();
}

// A query to a rank that has not started would be lost, and stay open for ever.
void RankMonitor::collect_all_ranks(ReportHandler handler) {
  Collection collection{{}, {}, host_.get_time() + kStatusAnswerTimeout, true, std::move(handler)};
  for (Rank& rank : ranks_) {
    sample_activity(rank, host_.read_activity_count(rank.rank));
    if (rank.activity_count == 0) {
      add_substitute_report(collection, rank);
      continue;
    }
    collection.missing_ranks.insert(rank.rank);
    query(rank, {});
  }
  collections_.push_back(std::move(collection));
  finish_collections();
}

void RankMonitor::add_substitute_report(Collection& collection, const Rank& rank) const {
  if (collection.includes_silent_ranks) {
    collection.reports.push_back({.rank = rank.rank, .duration_ms = get_idle_ms(rank)});
  } else if (rank.inconclusive_report && host_.get_time() - rank.report_time <= kMaxReportAge) {
    collection.reports.push_back(*rank.inconclusive_report);
  }
}

// A handler may start another collection.
void RankMonitor::finish_collections() {
  const auto is_finished = [&](const Collection& collection) {
    return collection.missing_ranks.empty() || host_.get_time() >= collection.deadline;
  };
  for (;;) {
    const auto position = std::find_if(collections_.begin(), collections_.end(), is_finished);
    if (position == collections_.end()) return;
    Collection collection = std::move(*position);
    collections_.erase(position);
    for (const int rank : collection.missing_ranks) add_substitute_report(collection, ranks_[rank - first_rank_]);
    collection.handler(std::move(collection.reports));
  }
}

void RankMonitor::record_deadlock(int rank, const std::string& text) {
  if (rank < first_rank_ || rank >= first_rank_ + std::ssize(ranks_)) return;
  ranks_[rank - first_rank_].is_deadlocked = true;
  host_.record_deadlock(rank, text);
}

void RankMonitor::raise_deadlocks() {
  for (const Rank& rank : ranks_) {
    if (rank.is_deadlocked) host_.raise_deadlock(rank.rank);
  }
}

}  // namespace libra
