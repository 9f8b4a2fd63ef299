#pragma once

#include "trial.h"

namespace benchmarks {

using HaloUser = std::function<void(const StepFunction&)>;

// Sets up the uniform step from the parameters [juno|small|datatype[:fixed|reorder|columns[:COMPUTE_US]]] and passes
// it to `use_step`.
void use_halo_step(Trial& trial, const HaloUser& use_step);

}  // namespace benchmarks
