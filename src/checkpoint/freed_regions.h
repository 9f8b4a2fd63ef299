// Notices that the program frees the memory of a registered region. gfortran does that in an assignment such as
// field = cshift(...), where the source shows no reallocation. Any thread may call these functions.
#pragma once

#include <string>

#include "base/bytes.h"

namespace libra {

// Replaces any earlier region of that name.
void watch_region(const std::string& name, ByteView bytes);
// `block` is a result of malloc that the program is about to free, or null.
void record_deallocation(void* block);
// Calls realloc. A region in `block` counts as freed if the block moves, or no longer contains all of it.
void* reallocate_block(void* block, std::size_t byte_count);
bool is_region_freed(const std::string& name);

}  // namespace libra
