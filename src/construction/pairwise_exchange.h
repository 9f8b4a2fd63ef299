// Point-to-point messages of unknown size between the ranks of a construction.
#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "communicator/communicator.h"
#include "communicator/context.h"

namespace libra {

// The keys are the world ranks of the destinations or sources.
using MessagesByRank = std::map<int, Bytes>;

// Sends `messages` and returns one message for each element of `sources`, which is a world rank or kAnySource. It uses
// the context of `communicator` at `context_offset`, which no other kind of traffic uses.
MessagesByRank exchange_messages(const Communicator& communicator, int tag, const MessagesByRank& messages,
                                 const std::vector<int>& sources, ContextId context_offset = kExchangeContextOffset);

}  // namespace libra
