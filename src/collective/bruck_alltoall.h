// Alltoall of short blocks of one size, along the routes of an AlltoallLayout.
#pragma once

#include "collective/alltoall_layout.h"
#include "collective/call.h"

namespace libra {

// The answer is the same on all ranks of an intracommunicator.
bool should_use_bruck_alltoall(Call& call, std::int64_t block_byte_count);

// `input` may be `output`.
Routine run_bruck_alltoall(Call& call, AlltoallLayout layout, const BlockBuffer& input, const BlockBuffer& output);

}  // namespace libra
