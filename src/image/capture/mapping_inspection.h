#pragma once

#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

// Adds the mappings of this frozen process, and their files, to `tables`. Needs two free descriptors.
void inspect_mappings(const InheritedIdentities& inherited_files, ImageTables& tables, Refusal& refusal);

}  // namespace libra::image
