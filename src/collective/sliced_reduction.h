// The reduction of long vectors: a reduce-scatter by the levels of a SlicePlan, then the distribution of the slices.
// It evaluates the same tree as reduce_through_tree. Vectors are packed, and pass in rounds that bound the scratch
// memory. Cost: one hop per level and direction; a rank sends and receives about n bytes in each direction.
#pragma once

#include <span>

#include "collective/reducer.h"

namespace libra {

// Whether the vector is long enough. The answer is the same on all ranks of the local group.
bool should_reduce_by_slices(Call& call, const Reducer& reducer);

// `output` may be `input`.
Routine allreduce_by_slices(Call& call, Reducer& reducer, const std::byte* input, std::byte* output);

// The ranks from `first_rank` on get consecutive parts of the result: the i-th the bytes [offsets[i], offsets[i + 1]).
struct ResultParts {
  int first_rank = 0;
  std::span<const std::int64_t> offsets;
};

// `output` gets this rank's part, and may be `input`.
Routine reduce_scatter_by_slices(Call& call, Reducer& reducer, const std::byte* input, ResultParts parts,
                                 std::byte* output);

}  // namespace libra
