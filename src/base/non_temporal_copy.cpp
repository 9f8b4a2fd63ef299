#include "base/non_temporal_copy.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "base/avx_call.h"

namespace libra {
namespace {

#if defined(__x86_64__)
[[gnu::target("avx2"), gnu::always_inline]] inline void stream_cache_line(const std::byte* source,
                                                                          std::byte* destination) {
  const auto* input = reinterpret_cast<const __m256i*>(source);
  auto* output = reinterpret_cast<__m256i*>(destination);
  _mm256_stream_si256(output, _mm256_loadu_si256(input));
  _mm256_stream_si256(output + 1, _mm256_loadu_si256(input + 1));
}

// The prefetcher stops at the end of each page, so a copy from memory is a fifth faster with several pages at once.
[[gnu::target("avx2")]] std::size_t stream_interleaved_pages(ByteView source, std::byte* destination) {
  constexpr std::size_t kPageSize = 4 * kKiB, kGroupSize = 4 * kPageSize;
  const std::size_t byte_count = source.size() / kGroupSize * kGroupSize;
  for (std::size_t group = 0; group < byte_count; group += kGroupSize) {
    for (std::size_t line = group; line < group + kPageSize; line += kCacheLineSize) {
      for (std::size_t offset = line; offset < group + kGroupSize; offset += kPageSize)
        stream_cache_line(source.data() + offset, destination + offset);
    }
  }
  return byte_count;
}

// Returns the number of bytes copied. `destination` is aligned to a cache line, unless `source` is empty.
[[gnu::target("avx2")]] std::size_t stream_cache_lines(ByteView source, std::byte* destination) {
  const std::size_t byte_count = source.size() / kCacheLineSize * kCacheLineSize;
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineSize)
    stream_cache_line(source.data() + offset, destination + offset);
  return byte_count;
}
#endif

}  // namespace

void copy_non_temporal_unfenced(ByteView source, std::byte* destination) {
  std::size_t offset = std::min(source.size(), -reinterpret_cast<std::uintptr_t>(destination) % kCacheLineSize);
  if (offset > 0) std::memcpy(destination, source.data(), offset);
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) {
    if (source.size() >= kMiB)
      offset += call_avx_function(stream_interleaved_pages, source.subspan(offset), destination + offset);
    offset += call_avx_function(stream_cache_lines, source.subspan(offset), destination + offset);
  }
#endif
  if (offset < source.size()) std::memcpy(destination + offset, source.data() + offset, source.size() - offset);
}

}  // namespace libra
