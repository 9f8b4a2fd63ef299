#pragma once

#include <vector>

#include "p2p/engine.h"

namespace libra::bindings {

// Returns a request that is already complete.
Ref<Request> create_completed_request(Completion completion = {});

// Returns a request that completes once all `parts` have, with the completion of the first. It keeps `storage` alive.
Ref<Request> join_requests(Engine& engine, std::vector<Ref<Request>> parts, Bytes storage = {});

}  // namespace libra::bindings
