// A communicator gets its NodeExchange in a blocking call that can use it, once a few calls have shown that it is not
// short-lived. The members of each node agree on a region or on having none; without one they keep using messages.
#pragma once

#include "collective/node_exchange.h"

namespace libra {

// Whether the call must await set_up_node_exchange before it calls find_node_exchange.
bool needs_node_exchange_setup(const Call& call);

// Messages go up and down a binary tree inside the node, so a mismatch leaves all members without an exchange.
Routine set_up_node_exchange(Call& call);

// Returns null if the call must use messages. The answer is the same for all members on a node.
NodeExchange* find_node_exchange(const Call& call);

}  // namespace libra
