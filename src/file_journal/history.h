#pragma once

#include <map>

#include "file_journal/interval.h"

namespace libra::file_journal {

// The intervals whose changes a checkpoint includes. The job's start includes none.
struct History {
  // By generation, the boundary of the last checkpoint that this one is or continues.
  std::map<std::uint32_t, std::uint32_t> last_boundaries;
  // Otherwise the oldest generations may be missing, and count as included.
  bool is_complete = false;

  bool is_start() const { return last_boundaries.empty(); }

  Interval get_boundary() const {
    return is_start() ? Interval() : Interval{last_boundaries.rbegin()->first, last_boundaries.rbegin()->second};
  }

  bool includes(Interval interval) const {
    const auto entry = last_boundaries.lower_bound(interval.generation);
    if (entry == last_boundaries.end()) return false;
    if (entry->first == interval.generation) return interval.boundary < entry->second;
    return !is_complete && entry == last_boundaries.begin();
  }
};

}  // namespace libra::file_journal
