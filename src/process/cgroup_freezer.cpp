#include "process/cgroup_freezer.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "base/format.h"

namespace libra {
namespace {

struct FreezerMount {
  bool is_unified = false;  // cgroup v2
  std::filesystem::path root_cgroup;
  std::filesystem::path mount_point;
};

std::vector<std::string> read_lines(const std::filesystem::path& path) {
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

bool has_freezer(const std::string& comma_separated_names) {
  return (',' + comma_separated_names + ',').find(",freezer,") != std::string::npos;
}

// The format is "id parent device root mount_point ... - type source options".
std::vector<FreezerMount> list_freezer_mounts() {
  std::vector<FreezerMount> mounts;
  for (const std::string& line : read_lines("/proc/self/mountinfo")) {
    const bool is_unified = line.find(" - cgroup2 ") != std::string::npos;
    const bool is_version_1 = line.find(" - cgroup ") != std::string::npos;
    if (!is_unified && !(is_version_1 && has_freezer(line.substr(line.rfind(' ') + 1)))) continue;
    FreezerMount& mount = mounts.emplace_back();
    mount.is_unified = is_unified;
    std::string ignored;
    std::istringstream(line) >> ignored >> ignored >> ignored >> mount.root_cgroup >> mount.mount_point;
  }
  return mounts;
}

// `membership` is a line of /proc/PID/cgroup: "id:controllers:path", with no controllers in v2.
bool is_cgroup_frozen(const FreezerMount& mount, const std::string& membership) {
  const std::size_t controllers_start = membership.find(':') + 1;
  const std::size_t controllers_end = membership.find(':', controllers_start);
  const std::string controllers = membership.substr(controllers_start, controllers_end - controllers_start);
  if (mount.is_unified ? !controllers.empty() : !has_freezer(controllers)) return false;
  const std::filesystem::path cgroup = membership.substr(controllers_end + 1);
  const std::filesystem::path directory = mount.mount_point / cgroup.lexically_relative(mount.root_cgroup);
  const auto lines = read_lines(directory / (mount.is_unified ? "cgroup.events" : "freezer.state"));
  return std::ranges::find(lines, mount.is_unified ? "frozen 1" : "FROZEN") != lines.end();
}

}  // namespace

bool is_process_frozen(pid_t pid) {
  static const std::vector<FreezerMount> mounts = list_freezer_mounts();
  for (const std::string& membership : read_lines(format_text("/proc/{}/cgroup", pid))) {
    for (const FreezerMount& mount : mounts) {
      if (is_cgroup_frozen(mount, membership)) return true;
    }
  }
  // The wait channel needs no cgroup file system, but in v1 a process that was asleep keeps its previous one.
  const std::vector<std::string> channel = read_lines(format_text("/proc/{}/wchan", pid));
  return !channel.empty() && (channel.front() == "do_freezer_trap" || channel.front() == "__refrigerator");
}

}  // namespace libra
