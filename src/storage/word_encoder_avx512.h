// The inner loop of compress_block, eight words at a time.
#pragma once

#include <cstddef>

namespace libra::storage {

// The encoder may write this many bytes past the codes.
inline constexpr std::size_t kMaxCodeOverrun = 64;

bool has_avx512_word_encoder();
// Writes one byte per pair to `lengths`, and returns the end of the codes. Call it only if the processor has it.
std::byte* encode_words_with_avx512(int order, const std::byte* words, std::size_t pair_count, std::byte* lengths,
                                    std::byte* codes);

}  // namespace libra::storage
