#pragma once

#include <cstdint>

namespace libra {

// A bijection in which each bit of `word` affects both halves of the result.
constexpr std::uint64_t mix_word(std::uint64_t word) {
  word *= 0x9e37'79b9'7f4a'7c15;
  return word ^ word >> 32;
}

// Hashes integers and enumerators, with the same result in every process. Lists that differ in one word never collide.
template <typename... Words>
constexpr std::uint64_t hash_words(Words... words) {
  std::uint64_t hash = 0x243f'6a88'85a3'08d3;
  ((hash = mix_word(hash + static_cast<std::uint64_t>(words))), ...);
  return mix_word(hash);
}

}  // namespace libra
