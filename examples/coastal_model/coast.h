// The scenario: a 256 km x 128 km shelf with a bay, a headland and an island; see docs/coastal-model.md.
//
// Land is an aquifer, with no flow and weak diffusion. Every quantity is a function of global indices and uses only
// IEEE 754 basic operations, so it has the same bits on every rank and processor.
#pragma once

#include "flow.h"
#include "tracers.h"

namespace coastal {

// The bounds of the initial concentrations, and so of all later ones.
inline constexpr double kMinConcentration = 1;
inline constexpr double kMaxConcentration = 10;

bool is_land(const Triple& grid, int x, int y);

Flow create_coastal_flow(const Block& block);
Forcing compute_forcing(double time_s);

// Sets each field to a stratified background with polluted coastal water and an offshore spill.
void initialize_tracers(Tracers& tracers);

}  // namespace coastal
