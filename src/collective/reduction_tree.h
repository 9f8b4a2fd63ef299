// The association of every reduction. A subtree covers the ranks [i * 2^k, (i + 1) * 2^k), cut off at the
// communicator's size, and its value is (left half) op (right half), or the left half's if the right one is empty.
//
// Invariant: a group of ranks is represented by the values of the largest subtrees that it holds whole, its partial
// results, in rank order. Merging groups evaluates nodes of this one tree only, whatever the groups are.
#pragma once

#include <vector>

#include "collective/hierarchy.h"

namespace libra {

// Turns the partial results of a level's subgroups, concatenated in an array of slots, into those of its group.
struct MergeProgram {
  // slots[right] = slots[left] op slots[right]. A slot does not change after it was a left operand.
  struct Step {
    int left_slot = 0;
    int right_slot = 0;
    bool starts_at_rank_zero = false;
  };

  std::vector<int> slot_bounds{0};  // Subgroup i fills the slots [slot_bounds[i], slot_bounds[i + 1]).
  std::vector<Step> steps;
  std::vector<int> result_slots;

  int get_slot_count() const { return slot_bounds.back(); }
  Interval get_slots(int subgroup) const { return {slot_bounds[subgroup], slot_bounds[subgroup + 1]}; }
};

// O(m log m) time for a group of m ranks.
MergeProgram create_merge_program(const RankOrder& order, const Level& level);

// For operations whose result does not depend on the order of evaluation: each group has one partial result.
MergeProgram create_unordered_merge_program(const Level& level);

// The two programs of one level, each created on first use.
class MergeProgramCache {
 public:
  const MergeProgram& get_program(const RankOrder& order, const Level& level, bool is_order_independent);

 private:
  std::optional<MergeProgram> ordered_program_;
  std::optional<MergeProgram> unordered_program_;
};

// Evaluates the tree while the values arrive one at a time, from `first_rank` downwards and around, in O(log ranks)
// slots.
struct ArrivalProgram {
  static constexpr int kArrival = -1;  // The slot of the value that has just arrived, which is constant.

  // As in a MergeProgram, or slots[right] = slots[left].
  struct Step {
    int left_slot = 0;
    int right_slot = 0;
    bool is_copy = false;
  };

  std::vector<std::vector<Step>> steps;  // for each arrival
  int slot_count = 0;
  int result_slot = 0;
};

ArrivalProgram create_arrival_program(int rank_count, int first_rank);

// Orders the ranks so that each level of the tree is one elementwise operation: of m values, the first m / 2 are the
// left operands of the next m / 2, whose results and a remaining value are the next level in the same kind of order.
std::vector<int> list_leaves_for_halving(int rank_count);

// The most partial results that a node or a group of Hierarchy::kRadix^k nodes has.
int count_max_partial_results(const RankOrder& order);

}  // namespace libra
