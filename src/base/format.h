#pragma once

#include <fmt/core.h>

#include <string>

namespace libra {

std::string format_arguments(fmt::string_view pattern, fmt::format_args arguments);

// Equivalent to fmt::format. The formatter is compiled once, in format.cpp, and needs no shared library.
template <typename... Arguments>
std::string format_text(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  return format_arguments(pattern, fmt::make_format_args(arguments...));
}

}  // namespace libra
