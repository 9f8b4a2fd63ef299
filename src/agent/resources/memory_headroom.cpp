#include "agent/resources/memory_headroom.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <sstream>

#include "base/cgroups.h"

namespace libra {
namespace {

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

// Version 1 counts page tables only together with the kernel's reclaimable caches.
std::uint64_t measure_page_tables(const std::filesystem::path& directory) {
  std::uint64_t kernel_size = 0;
  std::ifstream(directory / "memory.kmem.usage_in_bytes") >> kernel_size;
  return std::min(kernel_size, read_counters("/proc/meminfo")["PageTables:"] * kKiB);
}

std::vector<MemoryLimit> list_memory_limits() {
  auto host = read_counters("/proc/meminfo");
  std::vector<MemoryLimit> limits{{(host["MemTotal:"] - host["MemAvailable:"]) * kKiB, host["MemTotal:"] * kKiB}};
  for (const auto& directory : list_cgroup_directories("memory")) {
    if (const std::optional<MemoryLimit> limit = read_cgroup_limit(directory)) limits.push_back(*limit);
  }
  return limits;
}

}  // namespace

// Without a limit, memory.max holds "max".
std::optional<MemoryLimit> read_cgroup_limit(const std::filesystem::path& directory) {
  std::uint64_t limit = 0;
  const bool is_unified = static_cast<bool>(std::ifstream(directory / "memory.max") >> limit);
  if (!is_unified && !(std::ifstream(directory / "memory.limit_in_bytes") >> limit)) return std::nullopt;
  auto counters = read_counters(directory / "memory.stat");
  // Each rank has page tables for the mailboxes of the others, so they grow with the square of a node's rank count.
  if (is_unified) return MemoryLimit{counters["anon"] + counters["shmem"] + counters["pagetables"], limit};
  return MemoryLimit{counters["total_rss"] + counters["total_shmem"] + measure_page_tables(directory), limit};
}

bool has_memory_headroom() {
  return std::ranges::all_of(list_memory_limits(), [](const MemoryLimit& memory) {
    return memory.used_size < memory.limit - memory.limit / 4;
  });
}

std::uint64_t measure_available_memory() {
  std::uint64_t available_size = UINT64_MAX;
  for (const auto& [used_size, limit] : list_memory_limits())
    available_size = std::min(available_size, limit - std::min(used_size, limit));
  return available_size;
}

}  // namespace libra
