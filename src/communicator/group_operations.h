// The standard's group calls. Each checks its ranks and takes O(n log n) time at most for n members.
#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "communicator/group.h"

namespace libra {

// The values of MPI_IDENT, MPI_CONGRUENT, MPI_SIMILAR and MPI_UNEQUAL, from most to least alike.
enum class Comparison : int { kIdentical = 201, kCongruent = 202, kSimilar = 203, kUnequal = 204 };

struct RankTriplet {
  int first = 0;
  int last = 0;
  int stride = 1;
};

Comparison compare_groups(const Group& first, const Group& second);

Ref<const Group> unite_groups(const Group& first, const Group& second);
Ref<const Group> intersect_groups(const Group& first, const Group& second);
Ref<const Group> subtract_groups(const Group& first, const Group& second);

// Throws `error_class` unless the two groups of an intercommunicator are disjoint.
void check_groups_disjoint(const Group& local_group, const Group& remote_group, ErrorClass error_class);
// Unites two nonempty groups, starting with the one whose rank 0 has the lower world rank, so both agree on the order.
Ref<const Group> join_disjoint_groups(const Group& first, const Group& second);

Ref<const Group> include_ranks(const Group& group, std::span<const int> ranks);
// `count` is in [0, size].
Ref<const Group> include_first_ranks(const Group& group, int count);
Ref<const Group> exclude_ranks(const Group& group, std::span<const int> ranks);
// Lists the ranks of `group` that `triplets` denote, for include_ranks or exclude_ranks.
std::vector<int> expand_triplets(const Group& group, std::span<const RankTriplet> triplets);

// Returns the ranks in `target` of `ranks` in `source`: kUndefined for a nonmember, and kProcNull for kProcNull.
std::vector<int> translate_ranks(const Group& source, std::span<const int> ranks, const Group& target);

}  // namespace libra
