#include "affinity/cpu_assignment.h"

#include <algorithm>

namespace libra {

CpuAssignment::CpuAssignment(const BindingPolicy& policy, const std::vector<CpuList>& units)
    : groups_(units.size() / policy.unit_count) {
  if (groups_.empty()) {
    throw_error(ErrorClass::kArgument, "--bind-to={} needs {} per rank, but the host's affinity mask has {}",
                policy.get_unit_name(), policy.unit_count, units.size());
  }
  for (std::size_t index = 0; index < groups_.size() * policy.unit_count; ++index) {
    std::ranges::copy(units[index], std::back_inserter(groups_[index / policy.unit_count]));
    cpu_count_ += std::ssize(units[index]);
  }
  for (CpuList& group : groups_) std::ranges::sort(group);
}

const CpuList& CpuAssignment::select_cpus(int rank_index, int rank_count) const {
  if (rank_count <= std::ssize(groups_)) return groups_[rank_index];
  // The CPU in the middle of the rank's equal share.
  std::int64_t position = (2 * rank_index + 1) * cpu_count_ / (2 * std::int64_t{rank_count});
  auto group = groups_.begin();
  for (; position >= std::ssize(*group); ++group) position -= std::ssize(*group);
  return *group;
}

}  // namespace libra
