#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace libra {

// The directories whose limits for `controller`, such as "cpu", apply to this process: those of its cgroup (v1 or v2)
// and of that cgroup's ancestors. Some may not exist.
std::vector<std::filesystem::path> list_cgroup_directories(const std::string& controller);

}  // namespace libra
