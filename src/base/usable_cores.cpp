#include "base/usable_cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>

#include "base/cgroups.h"

namespace libra {
namespace {

// Reads cpu.max (cgroup v2) or the cpu.cfs_* files (v1). An unlimited quota is "max" or -1.
long read_quota_core_count(const std::filesystem::path& directory) {
  long quota_us = 0;
  long period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::max(1L, quota_us / period_us) : LONG_MAX;
}

long find_smallest_quota_core_count() {
  long core_count = LONG_MAX;
  for (const auto& directory : list_cgroup_directories("cpu"))
    core_count = std::min(core_count, read_quota_core_count(directory));
  return core_count;
}

}  // namespace

int count_usable_cores() {
  cpu_set_t affinity;
  const bool has_affinity = ::sched_getaffinity(0, sizeof affinity, &affinity) == 0;
  const long core_count = has_affinity ? CPU_COUNT(&affinity) : ::sysconf(_SC_NPROCESSORS_ONLN);
  return static_cast<int>(std::min(core_count, find_smallest_quota_core_count()));
}

}  // namespace libra
