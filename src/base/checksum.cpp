#include "base/checksum.h"

#include "base/avx_call.h"
#include "base/checksum_avx2.h"
#include "base/checksum_parts.h"

namespace libra {

std::uint64_t compute_checksum(ByteView bytes, std::uint64_t seed) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return call_avx_function(hash_with_avx2, bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t compute_checksum(ByteView head, ByteView tail, std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2"))
    return call_avx_function(hash_two_parts_with_avx2, head.data(), head.size(), tail.data(), tail.size(), seed);
#endif
  return hash_two_parts(head.data(), head.size(), tail.data(), tail.size(), seed);
}

}  // namespace libra
