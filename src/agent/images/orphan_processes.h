#pragma once

#include <string>

namespace libra {

// Names a process that one of this agent's `rank_count` ranks has started, and whose parent has exited. No image
// contains it. Returns an empty text if there is none.
std::string describe_orphan_process(int rank_count);

}  // namespace libra
