// Evaluates the plans of all ranks symbolically: a value is the parenthesised expression that it stands for.
#include "collective/reduction_tree.h"

#include <gtest/gtest.h>

#include <bit>
#include <map>
#include <string>

#include "collective/slice_plan.h"
#include "unit/collective/placements.h"

namespace libra {
namespace {

using Expressions = std::vector<std::string>;

std::string create_expected_expression(int begin, int end) {
  if (end - begin == 1) return std::to_string(begin);
  const int middle = begin + static_cast<int>(std::bit_ceil<unsigned>(end - begin) / 2);
  return "(" + create_expected_expression(begin, middle) + " " + create_expected_expression(middle, end) + ")";
}

// `get_subgroup(index)` gives a subgroup's partial results.
template <typename GetSubgroup>
Expressions merge_level(const RankOrder& order, const Level& level, GetSubgroup get_subgroup) {
  const MergeProgram program = create_merge_program(order, level);
  Expressions slots;
  for (int subgroup = 0; subgroup < level.get_subgroup_count(); ++subgroup) {
    for (const std::string& expression : get_subgroup(subgroup)) slots.push_back(expression);
    EXPECT_EQ(slots.size(), program.get_slots(subgroup).end);
  }
  for (const auto& step : program.steps)
    slots.at(step.right_slot) = "(" + slots.at(step.left_slot) + " " + slots.at(step.right_slot) + ")";
  Expressions results;
  for (const int slot : program.result_slots) results.push_back(slots.at(slot));
  return results;
}

// Returns the partial results that `rank` holds for `positions`, or for its last level if it never has exactly those.
Expressions evaluate_exchange(const RankOrder& order, int rank, Interval positions, bool is_oversubscribed) {
  const Hierarchy hierarchy(order, rank, is_oversubscribed);
  const Role role = hierarchy.get_exchange_role();
  Expressions results{std::to_string(rank)};
  for (std::size_t index = 0; index < role.levels.size(); ++index) {
    const Level& level = role.levels[index];
    if (level.get_positions().get_size() > positions.get_size()) break;
    std::map<int, Expressions> subgroups{{level.own_subgroup, results}};
    hierarchy.visit_sources(role, index, [&](int subgroup, int source) {
      subgroups[subgroup] = evaluate_exchange(order, source, level.get_subgroup(subgroup), is_oversubscribed);
    });
    results = merge_level(order, level, [&](int subgroup) { return subgroups.at(subgroup); });
  }
  return results;
}

// The same for the slice that contains `point`.
Expressions evaluate_slice(const RankOrder& order, int rank, Interval positions, int point) {
  Expressions results{std::to_string(rank)};
  const SlicePlan plan = create_slice_plan(order, order.get_position(rank));
  const auto level =
      std::ranges::find(plan.levels, positions, [](const SliceLevel& entry) { return entry.level.get_positions(); });
  if (level == plan.levels.end()) return results;
  return merge_level(order, level->level, [&](int subgroup) {
    const auto piece = std::ranges::find_if(level->pieces, [&](const SlicePiece& entry) {
      return entry.destination_rank == rank && entry.subgroup == subgroup && entry.range.contains(point);
    });
    return piece == level->pieces.end()
               ? Expressions{}
               : evaluate_slice(order, piece->source_rank, level->level.get_subgroup(subgroup), point);
  });
}

std::vector<std::vector<int>> list_placements(int rank_count) {
  return {place_in_blocks(rank_count, rank_count), place_in_blocks(rank_count, 1),   place_in_blocks(rank_count, 3),
          place_in_blocks(rank_count, 8),          place_randomly(rank_count, 2, 1), place_randomly(rank_count, 70, 2)};
}

class ReductionTreeTest : public testing::TestWithParam<int> {
 protected:
  const int rank_count_ = GetParam();
  const Expressions expected_{create_expected_expression(0, rank_count_)};
};

TEST_P(ReductionTreeTest, EveryExchangeParticipantEvaluatesTheFixedTree) {
  for (const std::vector<int>& nodes : list_placements(rank_count_)) {
    const RankOrder order(nodes);
    for (const bool is_oversubscribed : {false, true}) {
      for (int rank = 0; rank < rank_count_; ++rank) {
        if (Hierarchy(order, rank, is_oversubscribed).get_exchange_role().parent_rank) continue;
        ASSERT_EQ(evaluate_exchange(order, rank, {0, rank_count_}, is_oversubscribed), expected_);
      }
    }
  }
}

TEST_P(ReductionTreeTest, SliceOwnersEvaluateTheFixedTree) {
  for (const std::vector<int>& nodes : list_placements(rank_count_)) {
    const RankOrder order(nodes);
    const std::vector<Slice> slices = create_slice_plan(order, 0).final_slices;
    for (const Slice& slice : {slices.front(), slices[slices.size() / 2], slices.back()}) {
      ASSERT_EQ(evaluate_slice(order, slice.owner_rank, {0, rank_count_}, slice.range.end - 1), expected_);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(RankCounts, ReductionTreeTest, testing::Values(1, 2, 3, 7, 8, 9, 24, 33, 64, 65, 150));

TEST(SlicePlanTest, GivesEachRankOneSliceInRegularJobs) {
  for (const auto& [rank_count, ranks_per_node] :
       {std::pair(32, 32), std::pair(24, 24), std::pair(64, 8), std::pair(4096, 8)}) {
    std::map<int, int> slice_counts;
    for (const Slice& slice : create_slice_plan(RankOrder(place_in_blocks(rank_count, ranks_per_node)), 0).final_slices)
      ++slice_counts[slice.owner_rank];
    EXPECT_EQ(slice_counts.size(), std::min(rank_count, kMaxSliceCount));
  }
}

TEST(ArrivalProgramTest, EvaluatesTheTreeInFewSlots) {
  for (int rank_count = 1; rank_count <= 70; ++rank_count) {
    for (int first_rank = 0; first_rank < rank_count; ++first_rank) {
      const ArrivalProgram program = create_arrival_program(rank_count, first_rank);
      Expressions slots(program.slot_count);
      for (int index = 0; index < rank_count; ++index) {
        const std::string arrival = std::to_string((first_rank - index + rank_count) % rank_count);
        for (const auto& [left_slot, right_slot, is_copy] : program.steps.at(index)) {
          const std::string& left = left_slot == ArrivalProgram::kArrival ? arrival : slots.at(left_slot);
          slots.at(right_slot) = is_copy ? left : "(" + left + " " + slots.at(right_slot) + ")";
        }
      }
      EXPECT_EQ(slots.at(program.result_slot), create_expected_expression(0, rank_count));
      EXPECT_LE(program.slot_count, 2 * std::bit_width<unsigned>(rank_count));
    }
  }
}

TEST(HalvingOrderTest, EvaluatesTheTree) {
  for (int rank_count = 1; rank_count <= 70; ++rank_count) {
    Expressions values;
    for (const int rank : list_leaves_for_halving(rank_count)) values.push_back(std::to_string(rank));
    for (std::size_t half = values.size() / 2; half > 0; half = values.size() / 2) {
      for (std::size_t index = 0; index < half; ++index)
        values[half + index] = "(" + values[index] + " " + values[half + index] + ")";
      values.erase(values.begin(), values.begin() + half);
    }
    EXPECT_EQ(values, Expressions{create_expected_expression(0, rank_count)});
  }
}

}  // namespace
}  // namespace libra
