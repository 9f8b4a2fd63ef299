#pragma once

#include <cstdint>
#include <initializer_list>

namespace libra {

std::uint64_t hash_word_list(std::initializer_list<std::uint64_t> words);

// Hashes integers and enumerators, with the same result in every process.
template <typename... Words>
std::uint64_t hash_words(Words... words) {
  return hash_word_list({static_cast<std::uint64_t>(words)...});
}

}  // namespace libra
