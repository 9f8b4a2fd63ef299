// Reduce, allreduce and reduce-scatter in a NodeStream, which evaluate the same tree as with messages. The input may be
// the output's buffer.
#pragma once

#include "collective/reducer.h"
#include "collective/stream_call.h"

namespace libra {

Method select_reduction_method(const Reduction& reduction, const Communicator& communicator);

// The bytes of the result that this member gets.
struct ResultShare {
  ByteRange part;
  std::int64_t max_part_size = 0;  // of all members
  bool is_replicated = false;      // Every member gets the whole result. Otherwise the parts are disjoint.
};

// The members publish their vectors, segment by segment. Either each reduces its part of all of them, which takes one
// round per segment; or each reduces a slice and publishes it for a second round, so that a member reads about 2 n
// bytes whatever the parts are. Long slices pass one at a time, in a round per member.
bool advance_reduction(StreamCall& call, const Reduction& reduction, const void* input, const TypedBuffer& output,
                       const ResultShare& share);

}  // namespace libra
