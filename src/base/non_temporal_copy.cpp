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
// Returns the number of bytes copied. `destination` is aligned to a cache line, unless `source` is empty.
[[gnu::target("avx2")]] std::size_t stream_cache_lines(ByteView source, std::byte* destination) {
  const std::size_t byte_count = source.size() / kCacheLineSize * kCacheLineSize;
  const auto* input = reinterpret_cast<const __m256i*>(source.data());
  auto* output = reinterpret_cast<__m256i*>(destination);
  for (const auto* end = input + byte_count / sizeof(__m256i); input != end; input += 2, output += 2) {
    _mm256_stream_si256(output, _mm256_loadu_si256(input));
    _mm256_stream_si256(output + 1, _mm256_loadu_si256(input + 1));
  }
  return byte_count;
}
#endif

}  // namespace

void copy_non_temporal_unfenced(ByteView source, std::byte* destination) {
  std::size_t offset = std::min(source.size(), -reinterpret_cast<std::uintptr_t>(destination) % kCacheLineSize);
  if (offset > 0) std::memcpy(destination, source.data(), offset);
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) {
    offset += call_avx_function(stream_cache_lines, source.subspan(offset), destination + offset);
  }
#endif
  if (offset < source.size()) std::memcpy(destination + offset, source.data() + offset, source.size() - offset);
}

}  // namespace libra
