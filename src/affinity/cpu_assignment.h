#pragma once

#include "affinity/binding_policy.h"
#include "affinity/cpu_mask.h"

namespace libra {

// Divides a host among its ranks. Consecutive hardware units form groups of policy.unit_count. While there are enough
// groups, rank i gets group i. Otherwise consecutive ranks, which are neighbours in a decomposition, share a group, in
// proportion to its CPU count.
class CpuAssignment {
 public:
  // Throws Error if `units` are too few for one rank.
  CpuAssignment(const BindingPolicy& policy, const std::vector<CpuList>& units);

  // `rank_index` counts the `rank_count` ranks of this host, those of all its virtual nodes. O(groups).
  const CpuList& select_cpus(int rank_index, int rank_count) const;

 private:
  std::vector<CpuList> groups_;
  std::int64_t cpu_count_ = 0;
};

}  // namespace libra
