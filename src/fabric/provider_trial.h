#pragma once

#include "fabric/endpoint.h"

namespace libra::fabric {

// Opens an endpoint, sends a packet to it, and closes it. With `must_unload`, nothing that an image cannot hold may
// remain in the process after that. Throws an Error that names the failed step. Call it in a process of its own, with
// one thread.
void try_provider(const EndpointSettings& settings, bool must_unload);

}  // namespace libra::fabric
