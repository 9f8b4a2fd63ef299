// Decides whether a save may use a buffer that has no lock, such as that of NetCDF or of a C++ stream.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/loaded_object.h"

namespace libra {

// How long a save that would otherwise fail waits for the other threads, such as a team on its way to a barrier.
inline constexpr Duration kIdleThreadTimeout = std::chrono::seconds(5);

// Returns whether no other thread can run code of the program before the caller continues. Each must be a worker of
// OpenMP outside a parallel region, a worker of a numerical library, or blocked until another thread wakes it.
//
// If the caller needs only `libraries`, a thread also counts whose stack shows that it has never called them. It could
// start to, so ask again after their use.
bool wait_for_idle_threads(Duration timeout, const std::vector<LoadedObject>& libraries = {});

}  // namespace libra
