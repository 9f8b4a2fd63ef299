// The reductions in a NodeStream, which evaluate the same tree as those that use messages. Each function is an
// algorithm of a StreamCall. The input may be the output's buffer.
#pragma once

#include "collective/reducer.h"
#include "collective/stream_call.h"

namespace libra {

Method select_scan_method(const Reduction& reduction, const Communicator& communicator);
Method select_reduction_method(const Reduction& reduction, const Communicator& communicator);

// The bytes of the result that this member gets.
struct ResultShare {
  ByteRange part;
  std::int64_t max_part_size = 0;  // of all members
  bool is_replicated = false;      // Every member gets the whole result. Otherwise the parts are disjoint.
};

// The members publish their vectors, segment by segment. Either each reduces its part of all of them, which takes one
// round per segment; or each reduces a slice and publishes it for a second round, so that a member reads about 2 n
// bytes whatever the parts are. A short vector is a single slice.
bool advance_reduction(StreamCall& call, const Reduction& reduction, const void* input, const TypedBuffer& output,
                       const ResultShare& share);

// Member r publishes the value of the largest subtree that ends with it, so the subtrees before r are the records of
// one member per set bit of r (a Fenwick tree). One round per segment.
bool advance_scan(StreamCall& call, const Reduction& reduction, const void* input, void* output, bool is_inclusive);

}  // namespace libra
