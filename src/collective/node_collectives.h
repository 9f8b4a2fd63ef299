// The collectives that use a NodeExchange. Reductions evaluate the same tree as those that use messages.
#pragma once

#include "collective/node_exchange.h"
#include "collective/reducer.h"

namespace libra {

// For a packed vector that fits a slot. It takes one step; across nodes, the leaders continue with messages within it.
Routine allreduce_in_slots(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                           TypedBuffer output);

// On a single node, for elements that fit a buffer. In each round every member copies a part of its packed vector to
// its buffer, reduces one slice of all buffers and reads the whole result: two steps, and about 3 n bytes per member.
Routine allreduce_in_buffers(Call& call, NodeExchange& exchange, Reducer& reducer, const std::byte* input,
                             TypedBuffer output);

// On a single node. The root writes the next segment while the others read the current one: one step per segment.
Routine broadcast_in_buffers(Call& call, NodeExchange& exchange, TypedBuffer buffer, int root);

}  // namespace libra
