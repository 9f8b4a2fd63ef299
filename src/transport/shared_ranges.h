// Ranges that ranks add to the node's memory file while they run. An image saves and restores them with the mailboxes.
// The file grows by each range, and no offset is used twice. Both functions throw kNoMemory if it cannot grow.
#pragma once

#include <cstddef>

#include "transport/node_segment.h"

namespace libra {

std::size_t get_page_size();

// Returns the file offset of `byte_count` zeroed bytes, which is a multiple of the page size.
std::size_t reserve_shared_range(const NodeSegment& segment, std::size_t byte_count);

// The same for the one range through which collective writes pass. All ranks of the node pass the same `byte_count`,
// and get the same offset.
std::size_t reserve_staging_range(const NodeSegment& segment, std::size_t byte_count);

}  // namespace libra
