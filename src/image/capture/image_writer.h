#pragma once

#include "image/capture/image_output.h"
#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

// An upper bound of the result of write_image.
std::uint64_t compute_max_image_size(const ImageTables& tables);

// Writes the image of this frozen process to the open file of `output`, and returns its size. Needs one free
// descriptor.
std::uint64_t write_image(ImageTables& tables, ImageOutput& output, std::uint64_t file_offset, Refusal& refusal);

}  // namespace libra::image
