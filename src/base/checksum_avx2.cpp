#include "base/checksum_avx2.h"

#include "base/checksum_parts.h"

namespace libra {

std::uint64_t hash_with_avx2(const void* data, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

std::uint64_t hash_two_parts_with_avx2(const void* head, std::size_t head_size, const void* tail, std::size_t tail_size,
                                       std::uint64_t seed) {
  return hash_two_parts(head, head_size, tail, tail_size, seed);
}

}  // namespace libra
