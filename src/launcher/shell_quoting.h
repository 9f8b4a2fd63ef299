#pragma once

#include <string>
#include <vector>

namespace libra {

// Returns a POSIX shell command that expands to `arguments`.
std::string format_shell_command(const std::vector<std::string>& arguments);

// Returns the words that a POSIX shell would make of `text`, but runs no command. Throws an Error that names the cause,
// also for an unset variable.
std::vector<std::string> split_shell_words(std::string text);

}  // namespace libra
