#pragma once

#include <cstdint>
#include <map>

#include "window/error_classes.h"

namespace libra::window {

// The memory of a dynamic window on this rank, as addresses.
class AttachedRegions {
 public:
  void attach(std::int64_t address, std::int64_t size) {
    const auto next = ends_.lower_bound(address);
    const bool overlaps_next = next != ends_.end() && (next->first == address || next->first - address < size);
    if (size > 0 && (overlaps_next || (next != ends_.begin() && std::prev(next)->second > address))) {
      throw_error(kAttachError, "base = {:#x} with size = {} overlaps attached memory", address, size);
    }
    if (size > INT64_MAX - std::max<std::int64_t>(address, 0))
      throw_error(ErrorClass::kSize, "size = {} exceeds the address space", size);
    size > 0 ? void(ends_.emplace_hint(next, address, address + size)) : void(++empty_counts_[address]);
  }

  void detach(std::int64_t address) {
    if (const auto entry = empty_counts_.find(address); entry != empty_counts_.end()) {
      if (--entry->second == 0) empty_counts_.erase(entry);
    } else if (ends_.erase(address) == 0) {
      throw_error(ErrorClass::kArgument, "base = {:#x} is not attached to the window", address);
    }
  }

  // The range may span adjacent regions.
  bool contains(__int128_t address, std::int64_t size) const {
    if (address < 0 || address > INT64_MAX) return false;
    auto region = ends_.upper_bound(static_cast<std::int64_t>(address));
    if (region == ends_.begin()) return false;
    std::int64_t end = std::prev(region)->second;
    for (; end < address + size && region != ends_.end() && region->first == end; ++region) end = region->second;
    return end >= address + size;
  }

 private:
  std::map<std::int64_t, std::int64_t> ends_;  // by first address
  std::map<std::int64_t, int> empty_counts_;   // Regions of size 0 may lie anywhere.
};

}  // namespace libra::window
