// A communicator gets its NodeExchange, and on a single node its NodeStream, in a blocking call that can use them, once
// a few calls have shown that it is not short-lived. The members of each node agree on a region or on having none;
// without one they keep using messages.
#pragma once

#include "collective/node_exchange.h"
#include "collective/node_stream.h"
#include "collective/shared_region.h"

namespace libra {

// Exists once the members have agreed.
struct SharedStage : RefCounted {
  std::optional<SharedRegion> region;
  std::optional<NodeExchange> exchange;
  std::optional<NodeStream> stream;
};

// Whether the call must await set_up_node_exchange before it calls find_node_exchange.
bool needs_node_exchange_setup(const Call& call);
// The same for a blocking call and find_node_stream.
bool needs_node_stream_setup(Communicator& communicator, const CallSignature& signature);

// Messages go up and down a binary tree inside the node twice: a mismatch leaves all members without an exchange, and
// so does a member that cannot map the region.
Routine set_up_node_exchange(Call& call);

// Returns null if the call must use messages. The answer is the same for all members on a node.
NodeExchange* find_node_exchange(const Call& call);

inline NodeStream* find_node_stream(Communicator& communicator) {
  auto* stage = static_cast<SharedStage*>(communicator.get_collective_state().get());
  return stage != nullptr && stage->stream ? &*stage->stream : nullptr;
}

}  // namespace libra
