#include "base/cgroups.h"

#include <fstream>

namespace libra {

std::vector<std::filesystem::path> list_cgroup_directories(const std::string& controller) {
  const std::filesystem::path root = "/sys/fs/cgroup";
  std::vector<std::filesystem::path> directories;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const bool is_unified = line.starts_with("0::");
    const auto has_controller = [&](char end) { return line.find(':' + controller + end) != std::string::npos; };
    if (!is_unified && !has_controller(',') && !has_controller(':')) continue;
    directories.push_back(is_unified ? root : root / controller);
    for (const auto& component : std::filesystem::path(line.substr(line.find('/') + 1)))
      directories.push_back(directories.back() / component);
  }
  return directories;
}

}  // namespace libra
