#pragma once

#include <charconv>
#include <optional>
#include <string>

#include "base/error.h"

namespace libra {

inline constexpr int kMaxRankCount = 1 << 20;

// Returns nothing unless all of `text` is a decimal number.
template <typename Number>
std::optional<Number> parse_number(const std::string& text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

// Throws an Error that names `name` and `text`.
inline int parse_count(const std::string& name, const std::string& text, int minimum) {
  const std::optional<int> value = parse_number<int>(text);
  if (value && *value >= minimum && *value <= kMaxRankCount) return *value;
  throw_error(ErrorClass::kArgument, "{}={} is not an integer from {} to {}", name, text, minimum, kMaxRankCount);
}

}  // namespace libra
