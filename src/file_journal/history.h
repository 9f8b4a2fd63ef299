#pragma once

#include <map>

#include "file_journal/interval.h"

namespace libra::file_journal {

// The intervals whose changes a checkpoint includes. The job's start includes none.
struct History {
  // By generation, the boundary of the last checkpoint that this one is or continues. The oldest may be missing.
  std::map<std::uint32_t, std::uint32_t> last_boundaries;

  bool is_start() const { return last_boundaries.empty(); }

  Interval get_boundary() const {
    return is_start() ? Interval() : Interval{last_boundaries.rbegin()->first, last_boundaries.rbegin()->second};
  }

  bool includes(Interval interval) const {
    const auto entry = last_boundaries.lower_bound(interval.generation);
    if (entry == last_boundaries.end()) return false;
    return entry->first == interval.generation ? interval.boundary < entry->second : entry == last_boundaries.begin();
  }
};

}  // namespace libra::file_journal
