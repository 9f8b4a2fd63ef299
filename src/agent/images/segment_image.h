// The used pages of a node's segment, as a sequence of extents: an offset, a size and that many bytes.
#pragma once

#include <stop_token>

#include "storage/disk.h"
#include "transport/node_segment.h"

namespace libra {

// No process may write to the segment meanwhile. The result is incomplete if `stop` is requested.
Bytes copy_segment(const NodeSegment& segment, const std::stop_token& stop = {});

// Creates a segment with the contents of `image`, without what belonged to the saved processes and their host.
NodeSegment restore_segment(const storage::ReadableFile& image);

}  // namespace libra
