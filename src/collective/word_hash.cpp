#include "collective/word_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace libra {

std::uint64_t hash_word_list(std::initializer_list<std::uint64_t> words) {
  return XXH3_64bits(words.begin(), words.size() * sizeof(std::uint64_t));
}

}  // namespace libra
