// The file descriptors that an agent needs. Any agent may become the coordinator, which is connected to all others.
#pragma once

#include "agent/job_description.h"

namespace libra {

// Throws an Error that names the required limit if that of this process is too low for the first attempt.
void check_descriptor_limit(const JobDescription& job, bool has_merged_output);

// The number of ranks that fit the limit of this process.
int count_affordable_ranks(const JobDescription& job, bool has_merged_output);

// The number of shard files that a save may keep open, beside the descriptors of `local_rank_count` ranks.
std::size_t count_affordable_shard_files(const JobDescription& job, int local_rank_count);

// The soft limit of this process.
std::int64_t read_descriptor_limit();

}  // namespace libra
