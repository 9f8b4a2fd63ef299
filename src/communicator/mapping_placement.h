// The placement that `reorder` optimises for. A job that resumes on another number of nodes must give each rank the
// grid position that it had when the checkpoint was saved, so the checkpoint layer records this placement and sets it
// again during MPI_Init.
#pragma once

#include "base/placement.h"

namespace libra {

class Engine;

// Applies to the whole process. `placement` has the job's rank count.
void set_mapping_placement(Placement placement);
// Returns the engine's placement unless another one was set.
const Placement& get_mapping_placement(const Engine& engine);

}  // namespace libra
