#pragma once

#include <charconv>
#include <optional>
#include <string>

namespace libra {

// Returns nothing unless all of `text` is a decimal number.
template <typename Number>
std::optional<Number> parse_number(const std::string& text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

}  // namespace libra
