#include "p2p/fragment_reader.h"

#include <algorithm>

namespace libra {
namespace {

constexpr std::size_t kUnpackChunkSize = 4 * kKiB;
constexpr std::size_t kPrefetchDistance = 8 * kKiB;

}  // namespace

// A loop over blocks has few of the fragment's cache lines in flight, and each comes from another core or from memory,
// so they are prefetched. A contiguous copy gains nothing from that (journal/copies.md).
void read_large_fragment(ByteView fragment, const TypedBuffer& buffer, std::int64_t byte_offset, bool exceeds_cache) {
  if (exceeds_cache) return buffer.unpack_non_temporal(byte_offset, fragment);
  if (buffer.get_contiguous_data() != nullptr) return buffer.unpack(byte_offset, fragment);
  std::size_t prefetched_size = 0;
  for (std::size_t offset = 0; offset < fragment.size(); offset += kUnpackChunkSize) {
    const std::size_t prefetch_end = std::min(fragment.size(), offset + kUnpackChunkSize + kPrefetchDistance);
    for (; prefetched_size < prefetch_end; prefetched_size += kCacheLineSize) {
      __builtin_prefetch(&fragment[prefetched_size]);
    }
    buffer.unpack(byte_offset + static_cast<std::int64_t>(offset),
                  fragment.subspan(offset, std::min(kUnpackChunkSize, fragment.size() - offset)));
  }
}

}  // namespace libra
