#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "base/parse_number.h"

namespace libra {

inline constexpr int kMaxRankCount = 1 << 20;

// Throws an Error that names `name` and `text`.
inline int parse_count(const std::string& name, const std::string& text, int minimum) {
  const std::optional<int> value = parse_number<int>(text);
  if (value && *value >= minimum && *value <= kMaxRankCount) return *value;
  throw_error(ErrorClass::kArgument, "{}={} is not an integer from {} to {}", name, text, minimum, kMaxRankCount);
}

}  // namespace libra
