// The last step of a restore. A loop of a few instructions, copied to the work range, runs a prepared list of system
// calls that unmap the restorer and move the staged mappings to their addresses. It then enters the image.
#pragma once

#include "image/handover.h"
#include "image/restore/staged_memory.h"

namespace libra::image {

// All signals must be blocked. Copies `handover` and what it refers to, and fills in its addresses. Throws Error only
// before it has changed anything; a later failure is reported on the image socket, and ends the process.
[[noreturn]] void switch_address_space(const ImageHeader& header, const StagedMemory& memory, Handover handover);

}  // namespace libra::image
