// Finite-volume advection and diffusion, explicit in time, on a seven-point stencil.
//
// Each face has one flux, which leaves one cell and enters the other, so the inventory of a tracer is conserved. The
// flux is a hybrid: centred, and so of second order, up to a cell Peclet number of 1, and upwind above it.
// With time_step * rate <= 1 each new value is a weighted mean of old ones, so no new extreme can appear.
//
// Two blocks compute the flux through their common face with the same operations on the same operands, so the result
// does not depend on the decomposition. The update is in place: each cell is read and written once per step, and the
// only other state is one plane of fluxes.
#pragma once

#include "flow.h"
#include "tracers.h"

namespace coastal {

// Returns an upper bound, in 1/s, on the rate at which any cell of `block` exchanges its content. The maximum over
// all blocks does not depend on the decomposition.
double compute_max_exchange_rate(const Flow& flow, const Block& block);

// Requires current halos.
void advance_tracers(const Flow& flow, double time_step_s, Tracers& tracers);

}  // namespace coastal
