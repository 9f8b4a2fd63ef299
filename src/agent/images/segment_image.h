// The used pages of a node's segment: the bytes of each extent at a multiple of the page size, so that storage finds
// unchanged pages, and then the table of the extents.
#pragma once

#include <stop_token>

#include "storage/disk.h"
#include "transport/node_segment.h"

namespace libra {

// An estimate from above, which is cheap to compute.
std::uint64_t estimate_segment_image_size(const NodeSegment& segment);

// Writes the image to the start of `output`, and returns its size. No process may write to the segment meanwhile. The
// image is incomplete if `stop` is requested.
std::uint64_t copy_segment(const NodeSegment& segment, const FileDescriptor& output, const std::stop_token& stop = {});

// Creates a segment with the contents of `image`, without what belonged to the saved processes and their host.
NodeSegment restore_segment(const storage::ReadableFile& image);

// Maps the segment of frozen ranks again, for the attempt that adopts them. Throws Error.
NodeSegment reattach_segment(const NodeSegment& segment);

}  // namespace libra
