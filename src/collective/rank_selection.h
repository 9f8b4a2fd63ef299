#pragma once

#include <iterator>

#include "collective/rank_order.h"

namespace libra {

// The values of an interval that satisfy a predicate, for a range-based loop. Clang 14 cannot compile std::views.
template <typename Predicate>
class RankSelection {
 public:
  RankSelection(Interval ranks, Predicate is_selected) : ranks_(ranks), is_selected_(is_selected) { skip_others(); }

  bool is_empty() const { return ranks_.begin >= ranks_.end; }

  RankSelection begin() const { return *this; }
  std::default_sentinel_t end() const { return {}; }
  bool operator==(std::default_sentinel_t /*end*/) const { return is_empty(); }
  int operator*() const { return ranks_.begin; }
  void operator++() {
    ++ranks_.begin;
    skip_others();
  }

 private:
  void skip_others() {
    while (!is_empty() && !is_selected_(ranks_.begin)) ++ranks_.begin;
  }

  Interval ranks_;
  Predicate is_selected_;
};

}  // namespace libra
