#include "storage/block_compression.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "storage/records.h"
#include "storage/word_encoder_avx512.h"

namespace libra::storage {
namespace {

using Word = std::uint64_t;

constexpr std::size_t kWordSize = sizeof(Word);
constexpr std::size_t kPairSize = 2 * kWordSize;
constexpr int kMaxOrder = 3;
constexpr std::size_t kSampleCount = 61;
constexpr std::size_t kMinBlockSize = 64;

static_assert(std::endian::native == std::endian::little);

Word load_word(const std::byte* source) {
  Word word = 0;
  std::memcpy(&word, source, kWordSize);
  return word;
}

void store_word(std::byte* destination, Word word) { std::memcpy(destination, &word, kWordSize); }

// Zigzag coding gives small differences of either sign leading zeros.
Word encode_zigzag(Word difference) { return difference << 1 ^ (0 - (difference >> 63)); }
Word decode_zigzag(Word code) { return code >> 1 ^ (0 - (code & 1)); }
std::size_t count_code_bytes(Word code) { return (std::bit_width(code | 1) + 7) / 8 - (code == 0); }

bool is_worth_sending(std::size_t encoded_size, std::size_t size) { return 10 * encoded_size <= 9 * size; }

// Converts between consecutive words and their differences of order kOrder, modulo 2^64.
template <int kOrder>
class Differences {
 public:
  Word subtract_prediction(Word word) {
#pragma GCC unroll 4
    for (Word& previous : previous_) word -= std::exchange(previous, word);
    return word;
  }

  Word add_prediction(Word difference) {
#pragma GCC unroll 4
    for (int order = kOrder - 1; order >= 0; --order) difference = previous_[order] += difference;
    return difference;
  }

 private:
  std::array<Word, kOrder> previous_{};
};

// Calls `function` with new Differences of `order`.
template <typename Function>
auto use_differences(int order, const Function& function) {
  return order == 1 ? function(Differences<1>()) : order == 2 ? function(Differences<2>()) : function(Differences<3>());
}

struct Layout {
  explicit Layout(const BlockEncoding& encoding)
      : head_size(encoding.word_offset),
        pair_count((encoding.byte_count - head_size) / kPairSize),
        tail_size((encoding.byte_count - head_size) % kPairSize) {}

  std::size_t get_lengths_offset() const { return head_size + tail_size; }
  std::size_t get_codes_offset() const { return get_lengths_offset() + pair_count; }

  std::size_t head_size;
  std::size_t pair_count;
  std::size_t tail_size;
};

std::optional<BlockEncoding> choose_encoding(ByteView block) {
  const std::size_t last_index = block.size() / kWordSize - kMaxOrder - 2;
  BlockEncoding best{.byte_count = static_cast<std::uint32_t>(block.size())};
  std::size_t best_size = SIZE_MAX;
  for (std::uint8_t offset = 0; offset < kWordSize; ++offset) {
    for (std::uint8_t order = 1; order <= kMaxOrder; ++order) {
      std::size_t size = kSampleCount / 2;
      for (std::size_t sample = 0; sample < kSampleCount; ++sample) {
        const std::byte* words = &block[offset + sample * last_index / kSampleCount * kWordSize];
        size += use_differences(order, [&](auto differences) {
          for (int index = 0; index < order; ++index)
            differences.subtract_prediction(load_word(words + index * kWordSize));
          return count_code_bytes(encode_zigzag(differences.subtract_prediction(load_word(words + order * kWordSize))));
        });
      }
      if (size >= best_size) continue;
      best_size = size;
      best.word_offset = offset;
      best.difference_order = order;
    }
  }
  return is_worth_sending(best_size, kSampleCount * kWordSize) ? std::optional(best) : std::nullopt;
}

// These two return the size of the payload.
std::size_t encode_single_words(auto differences, const Layout layout, const std::byte* words, std::byte* payload) {
  std::byte* lengths = payload + layout.get_lengths_offset();
  std::byte* codes = payload + layout.get_codes_offset();
  const auto append_code = [&](const std::byte* word) {
    const Word code = encode_zigzag(differences.subtract_prediction(load_word(word)));
    const std::size_t length = count_code_bytes(code);
    store_word(codes, code);
    codes += length;
    return length;
  };
  for (std::size_t index = 0; index < layout.pair_count; ++index, words += kPairSize) {
    const std::size_t first_length = append_code(words);
    lengths[index] = static_cast<std::byte>(first_length | append_code(words + kWordSize) << 4);
  }
  return codes - payload;
}

std::size_t encode_words(WordEncoder encoder, int order, const Layout layout, const std::byte* words,
                         std::byte* payload) {
  if (encoder == WordEncoder::kPortable || !has_avx512_word_encoder())
    return use_differences(order,
                           [&](auto differences) { return encode_single_words(differences, layout, words, payload); });
  return encode_words_with_avx512(order, words, layout.pair_count, payload + layout.get_lengths_offset(),
                                  payload + layout.get_codes_offset()) -
         payload;
}

// Returns whether the lengths account for exactly the codes of `payload`.
bool decode_words(auto differences, const Layout layout, const ByteView payload, std::byte* words) {
  static constexpr std::array<Word, 16> kMasks = {
      0, 0xff, 0xffff, 0xff'ffff, 0xffff'ffff, 0xff'ffff'ffff, 0xffff'ffff'ffff, 0xff'ffff'ffff'ffff, ~Word{0}};
  std::size_t offset = layout.get_codes_offset();
  const auto restore_word = [&](std::size_t length, std::byte* word) {
    Word code = 0;
    if (offset + kWordSize <= payload.size()) [[likely]] {
      code = load_word(&payload[offset]);
    } else {
      for (std::size_t index = payload.size(); index > offset; --index) code = code << 8 | Word(payload[index - 1]);
    }
    store_word(word, differences.add_prediction(decode_zigzag(code & kMasks[length])));
    offset += length;
  };
  for (const std::byte lengths : payload.subspan(layout.get_lengths_offset(), layout.pair_count)) {
    restore_word(std::size_t(lengths) & 15, words);
    restore_word(std::size_t(lengths) >> 4, words + kWordSize);
    words += kPairSize;
  }
  return offset == payload.size();
}

void reserve_bytes(Bytes& buffer, std::size_t size) { buffer.resize(std::max(buffer.size(), size)); }

}  // namespace

EncodedBlock compress_block(ByteView block, Bytes& buffer, WordEncoder encoder) {
  std::optional<BlockEncoding> encoding = block.size() >= kMinBlockSize ? choose_encoding(block) : std::nullopt;
  if (!encoding) return {std::nullopt, block};
  const Layout layout(*encoding);
  reserve_bytes(buffer, block.size() + layout.pair_count + kMaxCodeOverrun);
  std::ranges::copy(block.first(layout.head_size), buffer.data());
  std::ranges::copy(block.last(layout.tail_size), &buffer[layout.head_size]);
  const std::size_t size =
      encode_words(encoder, encoding->difference_order, layout, &block[layout.head_size], buffer.data());
  if (!is_worth_sending(size, block.size())) return {std::nullopt, block};
  encoding->checksum = compute_checksum(block);
  return {encoding, ByteView(buffer).first(size)};
}

ByteView decompress_block(const EncodedBlock& block, Bytes& buffer) {
  if (!block.encoding) return block.payload;
  const auto& [word_offset, order, byte_count, checksum] = *block.encoding;
  const Layout layout(*block.encoding);
  if (word_offset >= kWordSize || order < 1 || order > kMaxOrder || byte_count < kMinBlockSize ||
      byte_count > kMaxBlockSize || block.payload.size() < layout.get_codes_offset()) {
    throw_error(ErrorClass::kIo,
                "a compressed block of {} bytes has the invalid word_offset={}, difference_order={} or byte_count={}",
                block.payload.size(), word_offset, order, byte_count);
  }
  reserve_bytes(buffer, byte_count);
  const MutableByteView result(buffer.data(), byte_count);
  std::ranges::copy(block.payload.first(layout.head_size), result.begin());
  std::ranges::copy(block.payload.subspan(layout.head_size, layout.tail_size), result.last(layout.tail_size).begin());
  const bool is_consistent = use_differences(order, [&](auto differences) {
    return decode_words(differences, layout, block.payload, &result[layout.head_size]);
  });
  if (!is_consistent || compute_checksum(result) != checksum) {
    throw_error(ErrorClass::kIo, "a compressed block with byte_count={} does not have its checksum", byte_count);
  }
  return result;
}

}  // namespace libra::storage
