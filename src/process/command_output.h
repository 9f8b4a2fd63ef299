#pragma once

#include <optional>
#include <string>
#include <vector>

namespace libra {

// Runs a short query, such as squeue, and returns its stdout. Returns nothing if the command is missing, fails or
// times out. Its stderr is discarded. No other code may reap children meanwhile.
std::optional<std::string> read_command_output(const std::vector<std::string>& command);

}  // namespace libra
