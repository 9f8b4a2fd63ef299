// The tags of file calls. They lie above those of collective calls, in a library context.
#pragma once

#include "collective/collective.h"

namespace libra::io {

inline constexpr int kTagsPerRange = 1 << 24;

// On the world.
inline constexpr int kCoordinatorRequestTag = kStreamTag + kTagsPerRange;
inline constexpr int kFirstCoordinatorReplyTag = kCoordinatorRequestTag + 1;

// On the communicator of a file.
inline constexpr int kWindowReplyTag = kFirstCoordinatorReplyTag + kTagsPerRange;
inline constexpr int kFirstWindowTag = kWindowReplyTag + 1;

}  // namespace libra::io
