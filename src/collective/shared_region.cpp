#include "collective/shared_region.h"

namespace libra {
namespace {

// One more than the members that have not left, so that it is nonzero until the range is zeroed.
std::atomic<int>& get_reference_count(const MemoryMapping& mapping) {
  return *reinterpret_cast<std::atomic<int>*>(mapping.get_bytes().data());
}

// Returns an empty mapping on an error.
MemoryMapping try_map_range(const NodeSegment& segment, std::size_t offset, std::size_t byte_count) {
  try {
    return {segment.get_memory_descriptor(), offset, byte_count};
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

std::optional<std::size_t> SharedRegion::try_reserve(const NodeSegment& segment, int local_index, int member_count) {
  for (int index = 0; index < kCollectiveRegionCount; ++index) {
    const std::size_t offset = segment.get_collective_region_offset(local_index, index);
    const MemoryMapping header = try_map_range(segment, offset, kHeaderSize);
    if (header.get_bytes().empty()) break;
    int free_count = 0;
    if (get_reference_count(header).compare_exchange_strong(free_count, member_count + 1)) return offset;
  }
  return std::nullopt;
}

SharedRegion::SharedRegion(const NodeSegment& segment, std::size_t offset, std::size_t byte_count)
    : mapping_(try_map_range(segment, offset, kHeaderSize + byte_count)) {
  LIBRA_ASSERT(byte_count <= kMaxByteCount);
  if (!is_mapped()) mapping_ = try_map_range(segment, offset, kHeaderSize);
}

// A range whose header cannot be mapped or whose pages cannot be released stays reserved. If one member has only the
// header, no member has written to the range.
SharedRegion::~SharedRegion() {
  if (mapping_.get_bytes().empty()) return;
  std::atomic<int>& reference_count = get_reference_count(mapping_);
  if (--reference_count > 1) return;
  if (::madvise(get_data(), mapping_.get_bytes().size() - kHeaderSize, MADV_REMOVE) == 0) reference_count = 0;
}

}  // namespace libra
