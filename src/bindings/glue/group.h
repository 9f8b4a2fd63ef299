// The group functions that communicator/group_operations.h does not serve directly.
#pragma once

#include <span>

#include "communicator/group_operations.h"

namespace libra::bindings {

inline int get_group_size(const Group& group) { return group.get_size(); }
int get_group_rank(const Group& group);
void translate_group_ranks(const Group& source, std::span<const int> ranks, const Group& target,
                           std::span<int> target_ranks);
Ref<const Group> include_rank_ranges(const Group& group, std::span<int[3]> ranges);
Ref<const Group> exclude_rank_ranges(const Group& group, std::span<int[3]> ranges);

}  // namespace libra::bindings
