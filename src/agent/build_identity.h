#pragma once

#include <string>

namespace libra {

// The version and the linker's build id of this executable, such as "0.4.0 (build 1f0c93a2d47be655)".
const std::string& get_build_identity();

}  // namespace libra
