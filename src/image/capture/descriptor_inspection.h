#pragma once

#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

// Adds the descriptors of this frozen process, with their locks and watches, to `tables`. Needs two free descriptors.
void inspect_descriptors(const InheritedIdentities& inherited_files, ImageTables& tables, Refusal& refusal);

}  // namespace libra::image
