#include "checkpoint/freed_regions.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <utility>

namespace libra {
namespace {

constexpr std::uintptr_t kGranuleSize = 4096;
constexpr std::size_t kFilterSize = 1 << 16;

// Lets most deallocations skip the lock. An element is set once a region has started in a granule with that index.
std::array<std::atomic<bool>, kFilterSize> granule_filter;
std::atomic<bool> has_regions;

std::mutex mutex;
std::map<std::string, std::uintptr_t> addresses_by_name;
std::set<std::pair<std::uintptr_t, std::string>> allocated_regions;

bool may_contain_region(std::uintptr_t begin, std::uintptr_t end) {
  const std::uintptr_t first = begin / kGranuleSize, last = std::min(end / kGranuleSize, first + kFilterSize);
  for (std::uintptr_t granule = first; granule <= last; ++granule) {
    if (granule_filter[granule % kFilterSize].load(std::memory_order_relaxed)) return true;
  }
  return false;
}

}  // namespace

void watch_region(const std::string& name, ByteView bytes) {
  const auto address = bytes.empty() ? 0 : reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::lock_guard lock(mutex);
  allocated_regions.erase({std::exchange(addresses_by_name[name], address), name});
  allocated_regions.emplace(address, name);
  granule_filter[address / kGranuleSize % kFilterSize] = true;
  has_regions = true;
}

void record_deallocation(void* block) {
  if (block == nullptr || !has_regions.load(std::memory_order_relaxed)) return;
  const auto begin = reinterpret_cast<std::uintptr_t>(block);
  const std::uintptr_t end = begin + ::malloc_usable_size(block);
  if (!may_contain_region(begin, end)) return;
  const std::lock_guard lock(mutex);
  allocated_regions.erase(allocated_regions.lower_bound({begin, ""}), allocated_regions.lower_bound({end, ""}));
}

bool is_region_freed(const std::string& name) {
  const std::lock_guard lock(mutex);
  return !allocated_regions.contains({addresses_by_name.at(name), name});
}

}  // namespace libra
