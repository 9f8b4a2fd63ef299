#include "bindings/glue/group.h"

#include <mpi.h>

#include <algorithm>

#include "p2p/engine.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

static_assert(kUndefined == MPI_UNDEFINED && kProcNull == MPI_PROC_NULL);
static_assert(static_cast<int>(Comparison::kIdentical) == MPI_IDENT &&
              static_cast<int>(Comparison::kUnequal) == MPI_UNEQUAL);

std::vector<int> expand_ranges(const Group& group, std::span<int[3]> ranges) {
  std::vector<RankTriplet> triplets;
  for (const auto& [first, last, stride] : ranges) triplets.push_back({first, last, stride});
  return expand_triplets(group, triplets);
}

}  // namespace

int get_group_rank(const Group& group) { return group.find_rank(get_runtime().get_engine().get_rank()); }

void translate_group_ranks(const Group& source, std::span<const int> ranks, const Group& target,
                           std::span<int> target_ranks) {
  const std::vector<int> translated_ranks = translate_ranks(source, ranks, target);
  std::copy(translated_ranks.begin(), translated_ranks.end(), target_ranks.begin());
}

Ref<const Group> include_rank_ranges(const Group& group, std::span<int[3]> ranges) {
  return include_ranks(group, expand_ranges(group, ranges));
}

Ref<const Group> exclude_rank_ranges(const Group& group, std::span<int[3]> ranges) {
  return exclude_ranks(group, expand_ranges(group, ranges));
}

}  // namespace libra::bindings
