// The C library caches the id of each thread. A recursive or error-checking mutex and a write lock name their owner by
// it, while pthread_kill and others pass it to the kernel. So a thread that may hold such a lock keeps its cached id
// through a restore, and the functions that address a thread are replaced with ones that know its real id.
#pragma once

#include <sys/types.h>

#include <span>

#include "image/capture/function_replacement.h"

namespace libra::image {

void add_thread_functions(FunctionReplacements& replacements);

// Call it once all threads of a restored process exist. `lock_owner_ids` is that of the Handover.
void update_cached_thread_ids(std::span<const pid_t> lock_owner_ids);

}  // namespace libra::image
