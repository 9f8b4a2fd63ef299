#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace libra {

// Static, like the functions of xxHash, so that each source file gets a copy for its own instruction set.
static inline XXH64_hash_t hash_two_parts(const void* head, size_t head_size, const void* tail, size_t tail_size,
                                          XXH64_hash_t seed) {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset_withSeed(&state, seed);
  XXH3_64bits_update(&state, head, head_size);
  XXH3_64bits_update(&state, tail, tail_size);
  return XXH3_64bits_digest(&state);
}

}  // namespace libra
