// The limits of the launcher's host that a job on many hosts can exceed.
#pragma once

#include <cstdint>

namespace libra {

// Throws an Error that names the required limit if this process has too few file descriptors for the relays of
// `host_count` hosts. Prints a warning if the kernel's neighbour table is too small for them.
void check_host_limits(std::int64_t host_count);

}  // namespace libra
