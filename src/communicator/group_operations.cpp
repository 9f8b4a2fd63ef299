#include "communicator/group_operations.h"

#include <algorithm>
#include <cstdint>

#include "base/error.h"

namespace libra {
namespace {

void check_listed_rank(const Group& group, const char* parameter, std::size_t index, std::int64_t rank) {
  if (rank < 0 || rank >= group.get_size()) {
    throw_error(ErrorClass::kRank, "{}[{}] names rank {}, but the group has size {}", parameter, index, rank,
                group.get_size());
  }
}

// Returns one flag per rank of `group`. Throws unless `ranks` are distinct ranks of it.
std::vector<bool> mark_ranks(const Group& group, std::span<const int> ranks) {
  std::vector<bool> is_listed(group.get_size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    check_listed_rank(group, "ranks", index, ranks[index]);
    if (is_listed[ranks[index]]) throw_error(ErrorClass::kRank, "rank {} is listed twice", ranks[index]);
    is_listed[ranks[index]] = true;
  }
  return is_listed;
}

// Lists the world ranks of `group` whose membership in `other` equals `is_in_other`.
std::vector<int> filter_members(const Group& group, const Group& other, bool is_in_other) {
  std::vector<int> world_ranks = group.list_world_ranks();
  std::erase_if(world_ranks, [&](int world_rank) { return other.contains(world_rank) != is_in_other; });
  return world_ranks;
}

std::int64_t count_triplet_ranks(const RankTriplet& triplet, std::size_t index) {
  const std::int64_t distance = std::int64_t{triplet.last} - triplet.first;
  if (triplet.stride == 0 || distance * triplet.stride < 0) {
    throw_error(ErrorClass::kArgument, "ranges[{}] has stride={}, which does not lead from first={} to last={}", index,
                triplet.stride, triplet.first, triplet.last);
  }
  return distance / triplet.stride + 1;
}

}  // namespace

Comparison compare_groups(const Group& first, const Group& second) {
  if (first.get_size() != second.get_size()) return Comparison::kUnequal;
  const auto first_ranges = first.get_ranges();
  const auto second_ranges = second.get_ranges();
  if (std::equal(first_ranges.begin(), first_ranges.end(), second_ranges.begin(), second_ranges.end())) {
    return Comparison::kIdentical;
  }
  return filter_members(first, second, false).empty() ? Comparison::kSimilar : Comparison::kUnequal;
}

Ref<const Group> unite_groups(const Group& first, const Group& second) {
  std::vector<int> world_ranks = first.list_world_ranks();
  const std::vector<int> added_ranks = filter_members(second, first, false);
  world_ranks.insert(world_ranks.end(), added_ranks.begin(), added_ranks.end());
  return make_ref<Group>(world_ranks);
}

Ref<const Group> intersect_groups(const Group& first, const Group& second) {
  return make_ref<Group>(filter_members(first, second, true));
}

Ref<const Group> subtract_groups(const Group& first, const Group& second) {
  return make_ref<Group>(filter_members(first, second, false));
}

void check_groups_disjoint(const Group& local_group, const Group& remote_group, ErrorClass error_class) {
  const std::vector<int> common_ranks = filter_members(local_group, remote_group, true);
  if (common_ranks.empty()) return;
  throw_error(error_class, "world rank {} is in both the local and the remote group", common_ranks.front());
}

Ref<const Group> join_disjoint_groups(const Group& first, const Group& second) {
  return first.get_world_rank(0) < second.get_world_rank(0) ? unite_groups(first, second) : unite_groups(second, first);
}

Ref<const Group> include_ranks(const Group& group, std::span<const int> ranks) {
  mark_ranks(group, ranks);
  std::vector<int> world_ranks(ranks.begin(), ranks.end());
  for (int& rank : world_ranks) rank = group.get_world_rank(rank);
  return make_ref<Group>(world_ranks);
}

Ref<const Group> include_first_ranks(const Group& group, int count) {
  if (count == group.get_size()) return &group;
  const std::vector<int> world_ranks = group.list_world_ranks();
  return make_ref<Group>(std::span(world_ranks).first(count));
}

Ref<const Group> exclude_ranks(const Group& group, std::span<const int> ranks) {
  const std::vector<bool> is_excluded = mark_ranks(group, ranks);
  std::vector<int> world_ranks;
  for (int rank = 0; rank < group.get_size(); ++rank) {
    if (!is_excluded[rank]) world_ranks.push_back(group.get_world_rank(rank));
  }
  return make_ref<Group>(world_ranks);
}

std::vector<int> expand_triplets(const Group& group, std::span<const RankTriplet> triplets) {
  std::vector<int> ranks;
  for (std::size_t index = 0; index < triplets.size(); ++index) {
    const RankTriplet& triplet = triplets[index];
    const std::int64_t count = count_triplet_ranks(triplet, index);
    check_listed_rank(group, "ranges", index, triplet.first);
    check_listed_rank(group, "ranges", index, triplet.first + (count - 1) * triplet.stride);
    for (int step = 0; step < count; ++step) ranks.push_back(triplet.first + step * triplet.stride);
    // A longer list repeats a rank, which the caller reports. Stopping here bounds the memory.
    if (std::ssize(ranks) > group.get_size()) break;
  }
  return ranks;
}

std::vector<int> translate_ranks(const Group& source, std::span<const int> ranks, const Group& target) {
  std::vector<int> target_ranks(ranks.size(), kProcNull);
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    if (ranks[index] == kProcNull) continue;
    check_listed_rank(source, "ranks1", index, ranks[index]);
    target_ranks[index] = target.find_rank(source.get_world_rank(ranks[index]));
  }
  return target_ranks;
}

}  // namespace libra
