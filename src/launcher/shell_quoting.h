#pragma once

#include <string>
#include <vector>

namespace libra {

// Returns a POSIX shell command that expands to `arguments`.
std::string format_shell_command(const std::vector<std::string>& arguments);

}  // namespace libra
