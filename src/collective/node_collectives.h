// The collectives that use a NodeExchange. Reductions evaluate the same tree as those that use messages.
#pragma once

#include "collective/node_exchange.h"
#include "collective/reducer.h"

namespace libra {

// For a packed vector that fits a slot. It takes one step; across nodes, the leaders continue with messages within it.
Routine allreduce_in_slots(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                           TypedBuffer output);

}  // namespace libra
