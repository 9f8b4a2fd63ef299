// A restored process can read a monotonic clock that differs from the kernel's (clock_redirection.h), so a deadline on
// it must be translated on its way to the kernel. The C library's functions that take one are therefore replaced. That
// happens before the first save, since a thread may be frozen inside one of them.
#pragma once

#include <ctime>

#include "image/capture/function_replacement.h"

namespace libra::image {

void add_deadline_functions(FunctionReplacements& replacements);

// Call it on each thread after a restore. It adapts the deadline of the thread's current wait to the new clock.
void update_translated_deadline();
bool is_translated_deadline(const timespec* deadline);

}  // namespace libra::image
