// An immutable set of world ranks. The members of a reordered or irregular communicator take thousands of ranges and
// appear in the report of each member, so copies share their storage, and a survey carries each set once.
#pragma once

#include <compare>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/codec.h"

namespace libra {

// The ranks first + i * stride for i in [0, count).
struct RankRange {
  int first = 0;
  int stride = 1;
  int count = 1;

  int get_last() const { return first + (count - 1) * stride; }
  auto operator<=>(const RankRange& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(first, stride, count)
};

template <typename Ranges, typename Visitor>
void visit_ranks(const Ranges& ranges, const Visitor& visitor) {
  for (const RankRange& range : ranges) {
    for (int index = 0; index < range.count; ++index) visitor(range.first + index * range.stride);
  }
}

class RankSet {
 public:
  RankSet() = default;
  // `ranges` have no rank in common, and any order and direction.
  explicit RankSet(std::vector<RankRange> ranges);
  explicit RankSet(const std::set<int>& ranks);
  // `is_member` is indexed by rank.
  explicit RankSet(const std::vector<bool>& is_member);

  // All ranks of a range are below those of the next one, and its stride is positive.
  std::span<const RankRange> get_ranges() const { return get_storage(); }
  bool is_empty() const { return get_storage().empty(); }
  int count_ranks() const;
  // Takes constant time for copies of one set.
  bool operator<(const RankSet& other) const { return ranges_ != other.ranges_ && get_storage() < other.get_storage(); }

  // For the codec. The mutable form detaches this set from its copies.
  auto get_fields() { return std::tie(*(ranges_ = std::make_shared<std::vector<RankRange>>(get_storage()))); }
  auto get_fields() const { return std::tie(get_storage()); }

 private:
  const std::vector<RankRange>& get_storage() const {
    static const std::vector<RankRange> kNoRanges;
    return ranges_ ? *ranges_ : kNoRanges;
  }

  std::shared_ptr<std::vector<RankRange>> ranges_;
};

}  // namespace libra
