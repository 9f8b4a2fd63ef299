// Per-block terms of global sums.
#pragma once

#include "flow.h"
#include "tracers.h"

namespace coastal {

// The sum, modulo 2^64, of a hash of each cell's global index and bits. The sum over all blocks does not depend on
// the decomposition, and any change to a single cell changes it.
std::uint64_t compute_checksum(const Tracers& tracers);

// The volume integral of all concentrations.
double compute_inventory(const Flow& flow, const Tracers& tracers);

}  // namespace coastal
