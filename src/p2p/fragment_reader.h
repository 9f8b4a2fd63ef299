#pragma once

#include <cstdint>

#include "datatype/typed_buffer.h"

namespace libra {

void read_large_fragment(ByteView fragment, const TypedBuffer& buffer, std::int64_t byte_offset, bool exceeds_cache);

// Unpacks a fragment that another core has written. `exceeds_cache` describes its whole message.
inline void read_fragment(ByteView fragment, const TypedBuffer& buffer, std::int64_t byte_offset, bool exceeds_cache) {
  constexpr std::size_t kMinLargeSize = 1 * kKiB;
  if (fragment.size() < kMinLargeSize) return buffer.unpack(byte_offset, fragment);
  read_large_fragment(fragment, buffer, byte_offset, exceeds_cache);
}

}  // namespace libra
