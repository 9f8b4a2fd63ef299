#include "checkpoint/freed_regions.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <utility>

#include "base/loaded_object.h"

namespace libra {
namespace {

constexpr std::uintptr_t kGranuleSize = 4096;
constexpr std::size_t kFilterSize = 1 << 16;

// Lets most deallocations skip the lock. An element is set once a region has started in a granule with that index.
std::array<std::atomic<bool>, kFilterSize> granule_filter;
std::atomic<bool> has_regions;
std::atomic<bool> has_block_sizes;

std::mutex mutex;
std::map<std::string, std::uintptr_t> addresses_by_name;
// The end address of each region that is not freed, by its address and name.
std::map<std::pair<std::uintptr_t, std::string>, std::uintptr_t> allocated_regions;

bool may_contain_region(std::uintptr_t begin, std::uintptr_t end) {
  const std::uintptr_t first = begin / kGranuleSize, last = std::min(end / kGranuleSize, first + kFilterSize);
  for (std::uintptr_t granule = first; granule <= last; ++granule) {
    if (granule_filter[granule % kFilterSize].load(std::memory_order_relaxed)) return true;
  }
  return false;
}

// A replacement of malloc need not have malloc_usable_size, and glibc's must not get its blocks.
bool allocator_reports_sizes() {
  for (const LoadedObject& object : list_loaded_objects()) {
    if (object.find_exported_symbol("malloc") != 0) return object.find_exported_symbol("malloc_usable_size") != 0;
  }
  return true;
}

// Returns the address range of `block`, or zeros if no region starts in it. A block of unknown size counts as one byte.
// Inlined, this would make GCC take a use of the range after realloc for a use of the block.
[[gnu::noinline]] std::pair<std::uintptr_t, std::uintptr_t> find_watched_range(void* block) {
  if (block == nullptr || !has_regions.load(std::memory_order_relaxed)) return {};
  const auto begin = reinterpret_cast<std::uintptr_t>(block);
  const std::uintptr_t end = begin + (has_block_sizes ? ::malloc_usable_size(block) : 1);
  if (!may_contain_region(begin, end)) return {};
  return {begin, end};
}

// Erases the regions that start in [begin, end) and reach beyond `retained_end`. The caller holds the mutex.
void erase_regions(std::uintptr_t begin, std::uintptr_t end, std::uintptr_t retained_end) {
  const auto last = allocated_regions.lower_bound({end, ""});
  for (auto region = allocated_regions.lower_bound({begin, ""}); region != last;) {
    region = region->second > retained_end ? allocated_regions.erase(region) : std::next(region);
  }
}

}  // namespace

void watch_region(const std::string& name, ByteView bytes) {
  if (!has_regions) has_block_sizes = allocator_reports_sizes();
  const auto address = bytes.empty() ? 0 : reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::lock_guard lock(mutex);
  allocated_regions.erase({std::exchange(addresses_by_name[name], address), name});
  allocated_regions[{address, name}] = address + bytes.size();
  granule_filter[address / kGranuleSize % kFilterSize] = true;
  has_regions = true;
}

void record_deallocation(void* block) {
  const auto [begin, end] = find_watched_range(block);
  if (end == 0) return;
  const std::lock_guard lock(mutex);
  erase_regions(begin, end, 0);
}

void* reallocate_block(void* block, std::size_t byte_count) {
  const auto [begin, end] = find_watched_range(block);
  if (end == 0) return std::realloc(block, byte_count);
  // The lock keeps another thread from registering the freed memory before its old regions are erased.
  const std::lock_guard lock(mutex);
  void* result = std::realloc(block, byte_count);
  if (result == nullptr && byte_count > 0) return nullptr;
  erase_regions(begin, end, reinterpret_cast<std::uintptr_t>(result) == begin ? begin + byte_count : 0);
  return result;
}

bool is_region_freed(const std::string& name) {
  const std::lock_guard lock(mutex);
  return !allocated_regions.contains({addresses_by_name.at(name), name});
}

}  // namespace libra
