#pragma once

#include "base/file_descriptor.h"

namespace libra {

// Whether the shortest round trip that the kernel has measured on this TCP connection is so long that the wake-up of a
// process, or a hop through an agent, adds little to it.
bool has_long_round_trip(const FileDescriptor& socket);

}  // namespace libra
