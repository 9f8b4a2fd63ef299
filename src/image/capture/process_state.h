// What the kernel holds for the process as a whole, apart from its memory and descriptors.
#pragma once

#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

// Zombies included.
bool has_children();

// Call it with all threads frozen.
// What the restorer does not need stays in the memory of the process.
void save_process_state(ImageTables& tables, Refusal& refusal);

// Call it once all threads exist again.
void restore_process_state(Refusal& refusal);

}  // namespace libra::image
