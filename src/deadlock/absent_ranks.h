// Finds the ranks that keep a checkpoint call waiting because they do not make it, such as those of an I/O server.
//
// A rank that polls could still give up and make the call, so no proof is possible. It counts as absent once it has
// done nothing but poll for blocked ranks for a timeout. A rank that computes, sleeps or communicates never does.
#pragma once

#include <span>
#include <string>

#include "deadlock/wait_graph.h"

namespace libra {

// For a rank that has made no MPIX_Checkpoint call at all, and for any other.
inline constexpr std::int64_t kUninvolvedRankTimeoutMs = 25'000;
inline constexpr std::int64_t kInvolvedRankTimeoutMs = 300'000;

struct AbsentRanks {
  const WaitReport* caller = nullptr;  // of a rank that waits in the call
  std::vector<const WaitReport*> reports;

  // `ranks` are the keys of `waits` that one cycle blocks.
  static AbsentRanks find(const std::vector<int>& ranks, const BlockedWaits& waits);

  bool has_timed_out() const;
  // Empty without absent ranks. Otherwise a clause of at most 210 bytes that starts with "; ".
  // It also names each rank of `active_reports` that has not made the call.
  std::string format_clause(std::span<const WaitReport> active_reports) const;

 private:
  bool is_absent(const WaitReport& report) const;
};

}  // namespace libra
