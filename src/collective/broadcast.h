#pragma once

#include "collective/call.h"

namespace libra {

// Broadcasts within the local group.
Routine broadcast_locally(Call& call, TypedBuffer buffer, int root);

// Pipelines `buffer` down a binary tree in segments. Each rank receives n bytes and sends at most 2 n to its own node
// and 2 n to others. Time: (depth + n / segment size) steps.
Routine broadcast_in_segments(Call& call, BinaryTreeRole role, TypedBuffer buffer);

}  // namespace libra
