// Prefix reductions in a NodeStream, with the same association as with messages. `input` may be `output`.
#pragma once

#include "collective/reducer.h"
#include "collective/stream_call.h"

namespace libra {

Method select_scan_method(const Reduction& reduction, const Communicator& communicator);

// Member r publishes the value of the largest subtree that ends with it, so the subtrees before r are the records of
// one member per set bit of r (a Fenwick tree). One round per segment.
bool advance_scan(StreamCall& call, const Reduction& reduction, const void* input, void* output, bool is_inclusive);

}  // namespace libra
