#include "agent/memory_headroom.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "base/cgroups.h"

namespace libra {
namespace {

bool has_headroom(std::uint64_t used_size, std::uint64_t limit) { return used_size < limit - limit / 4; }

// Each line starts with a name and a number.
std::map<std::string, std::uint64_t> read_counters(const std::filesystem::path& path) {
  std::map<std::string, std::uint64_t> counters;
  std::ifstream file(path);
  for (std::string line, name; std::getline(file, line);) {
    std::istringstream fields(line);
    if (fields >> name) fields >> counters[name];
  }
  return counters;
}

// Reads the files of cgroup v2, or else of v1. Without a limit, memory.max holds "max".
bool has_cgroup_headroom(const std::filesystem::path& directory) {
  std::uint64_t limit = 0;
  const bool is_unified = static_cast<bool>(std::ifstream(directory / "memory.max") >> limit);
  if (!is_unified && !(std::ifstream(directory / "memory.limit_in_bytes") >> limit)) return true;
  auto counters = read_counters(directory / "memory.stat");
  return has_headroom(
      is_unified ? counters["anon"] + counters["shmem"] : counters["total_rss"] + counters["total_shmem"], limit);
}

}  // namespace

bool has_memory_headroom() {
  auto host = read_counters("/proc/meminfo");
  return has_headroom(host["MemTotal:"] - host["MemAvailable:"], host["MemTotal:"]) &&
         std::ranges::all_of(list_cgroup_directories("memory"), has_cgroup_headroom);
}

}  // namespace libra
