// Recognizes the processes of a job that has ended among those that are forming the next one.
//
// The first hosts of a job may have different commands, so a difference counts only together with a vote record.
#pragma once

#include "membership/requester_table.h"

namespace libra::membership {

// Returns the command digests of the late processes among `applicants`, which is not empty.
// O(applicants) for each job in their records.
std::set<std::uint64_t> list_late_commands(const std::vector<const Requester*>& applicants, int node_count);

}  // namespace libra::membership
