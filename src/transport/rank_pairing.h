// Moves ranks 2k and 2k + 1 of a node to cores that share a cache, while both communicate at a high rate.
//
// Consecutive ranks are neighbors in most decompositions, and a cache line crosses between core complexes four times
// slower than within one. A hypervisor hides that topology and changes it while the job runs, so a rank times the
// transfer of a line from its partner. If that is slow, then:
// - with spare cores on an otherwise idle host, a rank of the pair tries the next spare core;
// - with one rank per core, the rank gives its partner the home core of a close rank whose own partner is distant too.
// No rank leaves its NUMA node or stays bound. journal/placement.md has the measurements.
#pragma once

#include <array>

#include "base/clock.h"
#include "transport/home_core.h"

namespace libra {

// What RankPairing asks of the host.
class CoreProbe {
 public:
  virtual ~CoreProbe() = default;

  // Whether the cache line of `status`, which its rank uses in every call, is slow to reach from this core.
  virtual bool is_distant(RankStatus& status) const;
  virtual bool is_in_own_numa_node(int core) const;
  virtual int count_runnable_threads() const;
};

class RankPairing {
 public:
  RankPairing(const NodeSegment& segment, int local_index, HomeCore& home_core, const CoreProbe& probe);

  void check_if_due(TimePoint now) {
    if (now >= next_check_time_) check_partner(now);
  }

 private:
  void check_partner(TimePoint now);
  bool is_rank_busy(int local_index, Duration interval);
  void move_within_budget(TimePoint now);
  bool try_spare_core();
  bool try_swap_homes() const;
  bool try_swap_with(RankStatus& other) const;

  const NodeSegment& segment_;
  const int local_index_;
  HomeCore& home_core_;
  const CoreProbe& probe_;
  TimePoint next_check_time_ = TimePoint::max();
  TimePoint last_check_time_;
  std::array<std::uint64_t, 2> activity_counts_{};  // of the even and the odd rank, at the last check
  int distant_sample_count_ = 0;
};

}  // namespace libra
