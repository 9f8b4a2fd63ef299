// Copies that write to memory without loading the destination into the cache. Other architectures than x86-64 get
// plain copies.
#pragma once

#include "base/bytes.h"

namespace libra {

// The stores are not ordered with later ones until fence_non_temporal_stores. Partial cache lines at either end of
// `destination` get ordinary stores.
void copy_non_temporal_unfenced(ByteView source, std::byte* destination);

inline void fence_non_temporal_stores() {
#if defined(__x86_64__)
  __builtin_ia32_sfence();
#endif
}

inline void copy_non_temporal(ByteView source, std::byte* destination) {
  copy_non_temporal_unfenced(source, destination);
  fence_non_temporal_stores();
}

}  // namespace libra
