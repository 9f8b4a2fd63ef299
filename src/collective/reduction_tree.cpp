#include "collective/reduction_tree.h"

#include <algorithm>
#include <bit>

namespace libra {
namespace {

struct Subtree {
  Interval ranks;
  int slot = 0;
};

bool are_siblings(Interval left, Interval right, int rank_count) {
  const int half = left.get_size();
  return left.end == right.begin && std::has_single_bit(static_cast<unsigned>(half)) && left.begin % (2 * half) == 0 &&
         right.end == std::min(right.begin + half, rank_count);
}

// Replaces siblings by their parent until none remain. Returns the subtrees in rank order and appends the merges.
std::vector<Subtree> merge_siblings(std::vector<Subtree> subtrees, int rank_count,
                                    std::vector<MergeProgram::Step>& steps) {
  const auto get_first_rank = [](const Subtree& subtree) { return subtree.ranks.begin; };
  if (!std::ranges::is_sorted(subtrees, {}, get_first_rank)) std::ranges::sort(subtrees, {}, get_first_rank);
  std::vector<Subtree> merged;
  for (Subtree subtree : subtrees) {
    while (!merged.empty() && are_siblings(merged.back().ranks, subtree.ranks, rank_count)) {
      subtree.ranks.begin = merged.back().ranks.begin;
      steps.push_back({merged.back().slot, subtree.slot, subtree.ranks.begin == 0});
      merged.pop_back();
    }
    merged.push_back(subtree);
  }
  return merged;
}

// Each run of consecutive ranks enters as aligned blocks, so the merges are few.
std::vector<Subtree> list_whole_subtrees(const RankOrder& order, Interval positions) {
  std::vector<Subtree> blocks;
  for (int position = positions.begin; position < positions.end;) {
    int rank = order.get_rank(position);
    int end_rank = rank + 1;
    for (++position; position < positions.end && order.get_rank(position) == end_rank; ++position) ++end_rank;
    for (; rank < end_rank; rank = blocks.back().ranks.end) {
      const auto max_size = std::bit_floor(static_cast<unsigned>(end_rank - rank));
      blocks.push_back({{rank, rank + (1 << std::countr_zero(static_cast<unsigned>(rank) | max_size))}});
    }
  }
  std::vector<MergeProgram::Step> steps;
  return merge_siblings(std::move(blocks), order.get_size(), steps);
}

}  // namespace

MergeProgram create_merge_program(const RankOrder& order, const Level& level) {
  MergeProgram program;
  std::vector<Subtree> inputs;
  for (int subgroup = 0; subgroup < level.get_subgroup_count(); ++subgroup) {
    for (const Subtree& subtree : list_whole_subtrees(order, level.get_subgroup(subgroup))) {
      inputs.push_back({subtree.ranks, static_cast<int>(inputs.size())});
    }
    program.slot_bounds.push_back(static_cast<int>(inputs.size()));
  }
  for (const Subtree& subtree : merge_siblings(std::move(inputs), order.get_size(), program.steps)) {
    program.result_slots.push_back(subtree.slot);
  }
  return program;
}

MergeProgram create_unordered_merge_program(const Level& level) {
  MergeProgram program{.result_slots = {0}};
  for (int subgroup = 0; subgroup < level.get_subgroup_count(); ++subgroup) {
    program.slot_bounds.push_back(subgroup + 1);
    if (subgroup > 0) program.steps.push_back({.left_slot = subgroup, .right_slot = 0});
  }
  return program;
}

const MergeProgram& MergeProgramCache::get_program(const RankOrder& order, const Level& level,
                                                   bool is_order_independent) {
  std::optional<MergeProgram>& program = is_order_independent ? unordered_program_ : ordered_program_;
  if (!program)
    program = is_order_independent ? create_unordered_merge_program(level) : create_merge_program(order, level);
  return *program;
}

ArrivalProgram create_arrival_program(int rank_count, int first_rank) {
  ArrivalProgram program;
  std::vector<Subtree> subtrees;
  for (int index = 0; index < rank_count; ++index) {
    std::vector<ArrivalProgram::Step>& steps = program.steps.emplace_back();
    const int rank = (first_rank - index + rank_count) % rank_count;
    Subtree current{{rank, rank + 1}, ArrivalProgram::kArrival};
    const auto is_right_sibling = [&](const Subtree& other) {
      return are_siblings(current.ranks, other.ranks, rank_count);
    };
    const auto is_sibling = [&](const Subtree& other) {
      return is_right_sibling(other) || are_siblings(other.ranks, current.ranks, rank_count);
    };
    if (std::ranges::none_of(subtrees, is_right_sibling)) {
      for (current.slot = 0; std::ranges::count(subtrees, current.slot, &Subtree::slot) > 0;) ++current.slot;
      program.slot_count = std::max(program.slot_count, current.slot + 1);
      steps.push_back({ArrivalProgram::kArrival, current.slot, /*is_copy=*/true});
    }
    for (auto sibling = std::ranges::find_if(subtrees, is_sibling); sibling != subtrees.end();
         sibling = std::ranges::find_if(subtrees, is_sibling)) {
      const auto [left, right] =
          is_right_sibling(*sibling) ? std::pair(current, *sibling) : std::pair(*sibling, current);
      steps.push_back({left.slot, right.slot});
      current = {{left.ranks.begin, right.ranks.end}, right.slot};
      subtrees.erase(sibling);
    }
    subtrees.push_back(current);
  }
  program.result_slot = subtrees.front().slot;
  return program;
}

std::vector<int> list_leaves_for_halving(int rank_count) {
  if (rank_count == 1) return {0};
  const std::vector<int> parents = list_leaves_for_halving((rank_count + 1) / 2);
  const int pair_count = rank_count / 2;
  std::vector<int> leaves(rank_count, rank_count - 1);
  for (int index = 0; index < pair_count; ++index) {
    leaves[index] = 2 * parents[index];
    leaves[pair_count + index] = 2 * parents[index] + 1;
  }
  return leaves;
}

int count_max_partial_results(const RankOrder& order) {
  const int node_count = order.get_node_count();
  std::size_t max_count = 1;
  for (int group_size = 1; group_size < node_count; group_size *= Hierarchy::kRadix) {
    for (int node = 0; node < node_count; node += group_size) {
      const Interval positions{order.get_first_position(node),
                               order.get_first_position(std::min(node + group_size, node_count))};
      max_count = std::max(max_count, list_whole_subtrees(order, positions).size());
    }
  }
  return static_cast<int>(max_count);
}

}  // namespace libra
