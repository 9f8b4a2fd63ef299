// Context ids without agreement: one participant of a construction allocates the id and tells the others.
//
// Invariant: an id encodes the allocating world rank and that rank's counter, so no two allocations of a job are equal,
// however constructions interleave. Ids are never reused; a job of 16,000 ranks has 2^48 of them per rank. The disjoint
// communicators that one call creates share an id, because no rank is in two of them.
#pragma once

#include "p2p/envelope.h"

namespace libra {

// An allocation has the program's and the library's context, and two more for the local intracommunicator of an
// intercommunicator.
inline constexpr ContextId kContextsPerAllocation = 4;
inline constexpr ContextId kLocalContextOffset = 2;

inline constexpr ContextId kWorldContext = 0;
inline constexpr ContextId kSelfContext = kContextsPerAllocation;
// Carries library traffic between ranks that have no common parent communicator. No Communicator is registered for it.
inline constexpr ContextId kBootstrapContext = 2 * kContextsPerAllocation;

ContextId allocate_context(int world_rank, int world_size);

}  // namespace libra
