#pragma once

#include "storage/composite_file.h"

namespace libra::storage {

// Returns the ascending offsets at which the regions, sections and files of a shard end, and then its size. A part that
// grows moves the later ones, so pages are counted from the start of each. A shard of unknown format is one part.
std::vector<std::uint64_t> list_part_ends(const FilePart& shard);

}  // namespace libra::storage
