// Watches the ranks of one node. A rank does no work for this while it runs: the monitor samples its activity count,
// and queries it only after that count has stopped changing.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>

#include "deadlock/deadlock_host.h"

namespace libra {

inline constexpr Duration kDeadlockTickInterval = std::chrono::milliseconds(500);

using ReportHandler = std::function<void(std::vector<WaitReport> reports)>;

class RankMonitor {
 public:
  RankMonitor(DeadlockHost& host, int first_rank, int rank_count);

  void handle_tick();
  void handle_report(WaitReport report);
  // Whether a rank has been in one wait for a while.
  bool has_long_wait() const;

  // Collects fresh reports of the ranks in long waits; only of the query's candidates, if it has any.
  void collect_long_waits(const WaitQuery& query, ReportHandler handler);
  // Collects one report for every rank. That of a rank that does not answer in time has no call.
  void collect_all_ranks(ReportHandler handler);

  // Ignores ranks of other nodes.
  void record_deadlock(int rank, const std::string& text);
  void raise_deadlocks();

 private:
  struct Rank {
    int rank;
    std::uint64_t activity_count = 0;
    TimePoint activity_time;
    TimePoint query_time;
    bool has_open_query = false;  // at most one, so queries do not accumulate while the rank computes
    bool has_answered = false;    // since activity_time
    bool is_deadlocked = false;
    // A rank that sleeps between its tests answers late. Its latest report since activity_time stands in for a missing
    // one, if that report can only lead to a warning.
    std::optional<WaitReport> inconclusive_report;
    TimePoint report_time;
    // Of the latest answer, if the rank was in one blocking call throughout. A wait for millions of requests, or a
    // crowded host, makes the next answer as slow.
    Duration answer_delay{};
  };

  struct Collection {
    std::set<int> missing_ranks;
    std::vector<WaitReport> reports;
    TimePoint deadline;
    bool includes_silent_ranks;
    ReportHandler handler;
    WaitQuery query;
    std::set<int> unqueried_ranks;  // missing ranks that first have to answer an earlier query
  };

  void sample_activity(Rank& rank, std::uint64_t activity_count);
  bool is_idle(const Rank& rank) const;
  std::int64_t get_idle_ms(const Rank& rank) const;
  static Duration get_answer_timeout(const Rank& rank, const WaitQuery& query);
  void query(Rank& rank, const WaitQuery& query);
  void add_substitute_report(Collection& collection, const Rank& rank) const;
  void finish_collections();

  DeadlockHost& host_;
  const int first_rank_;
  std::vector<Rank> ranks_;
  std::list<Collection> collections_;
  // For how long a rank has waited without a survey. It is counted in ticks, so a suspension does not add to it.
};

}  // namespace libra
