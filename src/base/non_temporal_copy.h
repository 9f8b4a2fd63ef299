#pragma once

#include "base/bytes.h"

namespace libra {

// Copies `source` to memory without loading the destination into the cache, and orders the copy before later stores.
// `destination` is aligned to a cache line. Other architectures than x86-64 get a plain copy.
void copy_non_temporal(ByteView source, std::byte* destination);

}  // namespace libra
