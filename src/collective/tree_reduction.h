// The reduction of short vectors: each level merges the whole partial results of its subgroups.
// Cost: one hop per level, and O(radix) messages of k n bytes per rank and level, where a subgroup has k partial
// results (1 for aligned blocks of ranks, and for operations that do not depend on the order).
#pragma once

#include <span>

#include "collective/reducer.h"

namespace libra {

// Vectors of equal length, concatenated.
struct PartialResults {
  const std::byte* data = nullptr;
  std::int64_t vector_byte_count = 0;
  int count = 1;

  std::int64_t get_byte_count() const { return count * vector_byte_count; }
  TypedBuffer get_buffer() const { return wrap_bytes(data, get_byte_count()); }
};

// The operands of one MergeProgram, in memory of the call.
class SlotArray {
 public:
  SlotArray(Call& call, const MergeProgram& program, std::int64_t vector_byte_count)
      : program_(&program),
        vector_byte_count_(vector_byte_count),
        data_(call.allocate(program.get_slot_count() * vector_byte_count)) {}

  const MergeProgram& get_program() const { return *program_; }
  std::int64_t get_vector_byte_count() const { return vector_byte_count_; }
  std::byte* get_slot(int index) const { return data_ + index * vector_byte_count_; }
  PartialResults get_subgroup(int subgroup) const {
    const Interval slots = program_->get_slots(subgroup);
    return {get_slot(slots.begin), vector_byte_count_, slots.get_size()};
  }

  // Runs the program, and returns the group's partial results.
  PartialResults merge(Call& call, Reducer& reducer) const;

 private:
  const MergeProgram* program_;
  std::int64_t vector_byte_count_;
  std::byte* data_;
};

// Turns `results` from this rank's vector into the partial results of its subtree, and posts their send to the parent.
// A rank without a parent obtains the final result. A scan passes `merged_levels` to get the slots of each level.
Routine reduce_through_tree(Call& call, Reducer& reducer, const Role& role, PartialResults& results,
                            PooledVector<SlotArray>* merged_levels = nullptr);

// Reduces up the tree, and passes the result down again.
Routine allreduce_through_tree(Call& call, Reducer& reducer, Role role, PartialResults results, TypedBuffer output);

}  // namespace libra
