#pragma once

#include <string>

#include "image/program_files.h"

namespace libra {

// The version and the linker's build id of this executable, such as "0.4.0 (build 1f0c93a2d47be655)".
const std::string& get_build_identity();

// This executable and the library that it brings along, as a checkpoint stores them. Throws Error.
const ProgramFilePaths& list_agent_files();

}  // namespace libra
