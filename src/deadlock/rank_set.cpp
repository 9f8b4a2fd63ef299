#include "deadlock/rank_set.h"

#include <algorithm>

namespace libra {
namespace {

// `rank` must exceed all ranks in `ranges`.
void append_rank(std::vector<RankRange>& ranges, int rank) {
  if (!ranges.empty() && ranges.back().count == 1) ranges.back().stride = rank - ranges.back().first;
  if (!ranges.empty() && rank == ranges.back().get_last() + ranges.back().stride) {
    ++ranges.back().count;
  } else {
    ranges.push_back({rank});
  }
}

}  // namespace

RankSet::RankSet(std::vector<RankRange> ranges) {
  int max_rank = -1;
  bool is_ascending = true;
  for (RankRange& range : ranges) {
    if (range.count == 1) range.stride = 1;
    if (range.stride < 0) range = {range.get_last(), -range.stride, range.count};
    is_ascending &= range.first > max_rank;
    max_rank = std::max(max_rank, range.get_last());
  }
  if (is_ascending) {
    ranges_ = std::make_shared<std::vector<RankRange>>(std::move(ranges));
    return;
  }
  std::vector<bool> is_member(max_rank + 1);
  visit_ranks(ranges, [&](int rank) { is_member[rank] = true; });
  *this = RankSet(is_member);
}

RankSet::RankSet(const std::set<int>& ranks) : ranges_(std::make_shared<std::vector<RankRange>>()) {
  for (const int rank : ranks) append_rank(*ranges_, rank);
}

RankSet::RankSet(const std::vector<bool>& is_member) : ranges_(std::make_shared<std::vector<RankRange>>()) {
  for (int rank = 0; rank < std::ssize(is_member); ++rank) {
    if (is_member[rank]) append_rank(*ranges_, rank);
  }
}

int RankSet::count_ranks() const {
  int count = 0;
  for (const RankRange& range : get_ranges()) count += range.count;
  return count;
}

}  // namespace libra
