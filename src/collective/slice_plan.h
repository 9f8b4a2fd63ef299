// The division of work in a reduction of long vectors. Groups of up to Hierarchy::kRadix subgroups are nested as in a
// Hierarchy. A group of m ranks cuts the vector into min(m, kMaxSliceCount) equal slices, each with an owner.
//
// Invariant: after a level, the owner of a slice holds the group's partial results for that slice. It is chosen among
// the ranks that hold those of a subgroup, so that part of the data stays in place, and so that nodes and then ranks
// have even loads. The limit on slices bounds the messages of a rank or a node per level for any number of ranks.
#pragma once

#include <vector>

#include "collective/reduction_tree.h"

namespace libra {

inline constexpr int kMaxSliceCount = 64;
// A range within a vector is an Interval in units of 1 / kVectorScale of its length.
inline constexpr int kVectorScale = 1 << 20;

struct Slice {
  Interval range;
  int owner_rank = 0;
};

// The overlap of a subgroup's slice with a slice of the group.
struct SlicePiece {
  Interval range;
  int subgroup = 0;
  int source_rank = 0;
  int destination_rank = 0;
  // Indices among the slices that the source owns before the level, and that the destination owns after it.
  int source_index = 0;
  int destination_index = 0;
};

// This rank's part in one level.
struct SliceLevel {
  Level level;
  std::vector<Interval> owned_ranges;
  std::vector<SlicePiece> pieces;  // Those that it sends or receives, in an order that all ranks share.
  MergeProgramCache merge_programs;
};

struct SlicePlan {
  std::vector<SliceLevel> levels;  // From the bottom.
  std::vector<Slice> final_slices;
};

// O(nodes) time, and O(kMaxSliceCount * levels) memory.
SlicePlan create_slice_plan(const RankOrder& order, int position);

}  // namespace libra
