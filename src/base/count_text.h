#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/format.h"

namespace libra {

// Returns "1 node" or "3 nodes". `noun` is singular, and its plural ends with an added "s".
inline std::string format_count(std::int64_t count, std::string_view noun) {
  return format_text("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace libra
