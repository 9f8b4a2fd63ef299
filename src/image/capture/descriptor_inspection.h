#pragma once

#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

// Adds the descriptors of this frozen process, with their locks and watches, to `tables`. Needs three free descriptors.
void inspect_descriptors(const Inheritance& inheritance, ImageTables& tables, Refusal& refusal);

}  // namespace libra::image
