#include "checkpoint/address_space.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <fstream>
#include <string>

namespace libra {

// The lines ascend, and overlap if another thread changes a mapping meanwhile.
AddressSpace::AddressSpace(MemoryAccess access) {
  std::ifstream file("/proc/thread-self/maps");
  for (std::string line; std::getline(file, line);) {
    Range range;
    char permissions[5] = "";
    std::sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR " %4s", &range.begin, &range.end, permissions);
    if (permissions[1] != 'w' && (access == MemoryAccess::kWrite || permissions[0] != 'r')) continue;
    for (; !ranges_.empty() && ranges_.back().end >= range.begin; ranges_.pop_back())
      range = {std::min(range.begin, ranges_.back().begin), std::max(range.end, ranges_.back().end)};
    ranges_.push_back(range);
  }
  if (!file.eof() || ranges_.empty()) ranges_ = {{0, UINTPTR_MAX}};
}

std::size_t AddressSpace::count_accessible_bytes(ByteView bytes) const {
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  const auto range = std::ranges::upper_bound(ranges_, address, {}, &Range::end);
  return range == ranges_.end() || range->begin > address ? 0 : std::min(bytes.size(), range->end - address);
}

}  // namespace libra
