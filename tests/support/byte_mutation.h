#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "support/property.h"

namespace libra {

// Flips a bit, sets a run of bytes to 0xff as in a huge length, truncates or extends.
inline Bytes mutate_bytes(Bytes bytes) {
  const std::int64_t offset = draw_integer(0, std::ssize(bytes) - 1);
  switch (draw_integer(0, 3)) {
    case 0:
      bytes[offset] ^= std::byte{1} << draw_integer(0, 7);
      break;
    case 1:
      std::fill_n(bytes.begin() + offset, std::min(draw_integer(1, 8), std::ssize(bytes) - offset), std::byte{0xff});
      break;
    case 2:
      bytes.resize(offset);
      break;
    default:
      bytes.insert(bytes.begin() + offset, draw_integer(1, 8), static_cast<std::byte>(draw_integer(0, 255)));
  }
  return bytes;
}

}  // namespace libra
