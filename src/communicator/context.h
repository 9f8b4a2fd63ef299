// Context ids without a shared table: one participant of a construction allocates the id and tells the others.
//
// Invariant: an id encodes the allocating world rank and that rank's counter, so no two allocations of a job are equal,
// however constructions interleave. Ids are never reused; a job of 16,000 ranks has 10^14 of them per rank. The
// disjoint communicators that one call creates share an id, because no rank is in two of them.
#pragma once

#include "p2p/envelope.h"

namespace libra {

// The contexts of one allocation, as offsets from the first. Offsets 0 and 1 are the communicator's own.
inline constexpr ContextId kCheckpointContextOffset = 2;      // the checkpoint calls, in the allocation of the world
inline constexpr ContextId kGraphEdgeContextOffset = 3;       // the edges of a distributed graph, in its own allocation
inline constexpr ContextId kUnionContextOffset = 4;           // both groups of an intercommunicator
inline constexpr ContextId kGroupBroadcastContextOffset = 7;  // constructions by a subgroup, with the program's tag
inline constexpr ContextId kExchangeContextOffset = 9;        // pairwise exchanges of constructions
inline constexpr ContextId kPartitionDataContextOffset = 6;   // partitioned messages
inline constexpr ContextId kPartitionSetupContextOffset = 11;  // the matching of their initialization calls
inline constexpr ContextId kContextsPerAllocation = 12;

inline constexpr ContextId kWorldContext = 0;
inline constexpr ContextId kSelfContext = kContextsPerAllocation;
// Stands in for the parent's context in constructions that have no parent communicator.
inline constexpr ContextId kBootstrapContext = 2 * kContextsPerAllocation;

constexpr bool is_partition_data_context(ContextId context) {
  return context % kContextsPerAllocation == kPartitionDataContextOffset;
}

ContextId allocate_context(int world_rank, int world_size);

}  // namespace libra
