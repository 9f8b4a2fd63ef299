#pragma once

#include "communicator/hints.h"

namespace libra::window {

inline constexpr const char* kNoncontiguousKey = "alloc_shared_noncontig";

// Returns `hints` with the standard's defaults, updated with the valid standard hints of `requested_hints`. Only
// kNoncontiguousKey changes what the library does.
Hints merge_window_hints(Hints hints, const Hints& requested_hints);

}  // namespace libra::window
