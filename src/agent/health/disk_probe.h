#pragma once

#include <string>

namespace libra {

// Writes and syncs an unnamed file in `directory`. Returns the text of an error that shows a failed or read-only disk,
// and otherwise an empty one, also if the directory is missing.
std::string probe_directory(const std::string& directory);

}  // namespace libra
