// Lets only one rank be the root of a broadcast, without a call by any other member.
//
// A root writes a 64-bit hash of the call into two words of a table on the node of the communicator's rank 0, itself or
// through that node's agent. A second root finds the hash there. Later claims overwrite the words, so the table has a
// fixed size and no claim waits; the call digest reports a second root that comes after both were overwritten.
#pragma once

#include <algorithm>

#include "transport/node_segment.h"
#include "transport/packet.h"

namespace libra {

// Returns false if the call has been claimed before.
inline bool try_record_root_claim(const NodeSegment& segment, const ClaimFields& claim) {
  return std::ranges::all_of(claim.word_indices, [&](std::uint32_t index) {
    return segment.get_root_claim_word(index).exchange(claim.call_hash, std::memory_order_relaxed) != claim.call_hash;
  });
}

}  // namespace libra
