#pragma once

#include <functional>

#include "fabric/endpoint.h"

namespace libra::fabric {

// Opens an endpoint and sends a packet to it, which also makes the provider allocate its pools. Throws an Error that
// names the failed step. Once `should_cancel` returns true, the packet is no longer awaited.
std::unique_ptr<Endpoint> open_checked_endpoint(
    const EndpointSettings& settings, const std::function<bool()>& should_cancel = [] { return false; });

// Opens and closes such an endpoint. With `must_unload`, nothing that an image cannot hold may remain in the process
// after that. Call it in a process of its own, with one thread.
void try_provider(const EndpointSettings& settings, bool must_unload);

}  // namespace libra::fabric
