#include "storage/word_encoder_avx512.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/avx_call.h"

namespace libra::storage {
namespace {

constexpr std::size_t kPairsPerVector = 4;

// The unmasked forms of several intrinsics make GCC 12 warn of uninitialized values.
template <int kOrder>
[[gnu::target("avx512f,avx512bw,avx512cd,avx512vbmi2,bmi2,popcnt")]] std::byte* encode_vectors(const std::byte* words,
                                                                                               std::size_t pair_count,
                                                                                               std::byte* lengths,
                                                                                               std::byte* codes) {
  constexpr __mmask8 kAllWords = 0xff;
  const __m512i byte_indices = _mm512_set1_epi64(0x0706050403020100);
  const __m512i low_byte_indices = _mm512_set4_epi64(0x0808080808080808, 0, 0x0808080808080808, 0);
  __m512i previous[kOrder] = {};
  const auto* vectors = reinterpret_cast<const __m512i*>(words);
  for (std::size_t index = 0; index < pair_count; index += kPairsPerVector) {
    const std::size_t count = std::min(kPairsPerVector, pair_count - index);
    const auto present_words = static_cast<__mmask8>((1U << 2 * count) - 1);
    __m512i values = _mm512_maskz_loadu_epi64(present_words, vectors++);
#pragma GCC unroll 4
    for (__m512i& previous_values : previous) {
      const __m512i predecessors = _mm512_maskz_alignr_epi64(kAllWords, values, previous_values, 7);
      previous_values = values;
      values = _mm512_maskz_sub_epi64(kAllWords, values, predecessors);
    }
    values = _mm512_maskz_slli_epi64(present_words, values, 1) ^ _mm512_maskz_srai_epi64(present_words, values, 63);
    const __m512i sizes = _mm512_set1_epi64(8) - _mm512_maskz_srli_epi64(kAllWords, _mm512_lzcnt_epi64(values), 3);
    const __mmask64 code_bytes = _mm512_cmplt_epu8_mask(byte_indices, _mm512_shuffle_epi8(sizes, low_byte_indices));
    _mm512_storeu_si512(codes, _mm512_maskz_compress_epi8(code_bytes, values));
    codes += _mm_popcnt_u64(code_bytes);
    const std::uint64_t nibbles =
        _pext_u64(_mm_cvtsi128_si64(_mm512_maskz_cvtepi64_epi8(kAllWords, sizes)), 0x0f0f0f0f0f0f0f0f);
    count == kPairsPerVector ? std::memcpy(lengths + index, &nibbles, kPairsPerVector)
                             : std::memcpy(lengths + index, &nibbles, count);
  }
  return codes;
}

}  // namespace

bool has_avx512_word_encoder() {
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512bw") &&
         __builtin_cpu_supports("avx512cd") && __builtin_cpu_supports("bmi2");
}

std::byte* encode_words_with_avx512(int order, const std::byte* words, std::size_t pair_count, std::byte* lengths,
                                    std::byte* codes) {
  const auto function = order == 1 ? encode_vectors<1> : order == 2 ? encode_vectors<2> : encode_vectors<3>;
  return call_avx_function(function, words, pair_count, lengths, codes);
}

}  // namespace libra::storage

#else

namespace libra::storage {

bool has_avx512_word_encoder() { return false; }
std::byte* encode_words_with_avx512(int, const std::byte*, std::size_t, std::byte*, std::byte* codes) { return codes; }

}  // namespace libra::storage

#endif
