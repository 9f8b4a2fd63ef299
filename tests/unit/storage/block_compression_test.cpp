#include "storage/block_compression.h"

#include <cmath>
#include <random>

#include "base/error.h"
#include "support/property.h"

namespace libra::storage {
namespace {

constexpr std::size_t kValueCount = 4096;

// The values start at `offset`, as a region does after a manifest of any length.
template <typename Function>
Bytes create_block(std::size_t offset, std::size_t value_count, Function create_value) {
  Bytes block(offset, std::byte{0x5a});
  for (std::size_t index = 0; index < value_count; ++index) {
    const auto value = create_value(index);
    std::ranges::copy(view_bytes(value), std::back_inserter(block));
  }
  return block;
}

double compute_smooth_value(std::size_t index) { return 35 + std::sin(1e-3 * static_cast<double>(index)); }

// The payload is copied to a buffer of its exact size, so that AddressSanitizer detects a read beyond it.
Bytes decompress_copy(const EncodedBlock& block) {
  const Bytes payload(block.payload.begin(), block.payload.end());
  Bytes buffer;
  const ByteView result = decompress_block({block.encoding, payload}, buffer);
  return {result.begin(), result.end()};
}

// Returns the size of the payload as a fraction of the block.
double check_round_trip(const Bytes& block) {
  Bytes buffer;
  const EncodedBlock encoded = compress_block(block, buffer);
  EXPECT_EQ(encoded.get_original_size(), block.size());
  EXPECT_EQ(decompress_copy(encoded), block);
  return static_cast<double>(encoded.payload.size()) / static_cast<double>(block.size());
}

// Runs of words whose differences have a random length, up to the full 64 bits.
Bytes draw_block(std::int64_t min_word_count, int max_bit_count) {
  std::mt19937_64 random(draw_integer(0, 1'000'000));
  std::uint64_t word = random();
  int bit_count = 0;
  Bytes block = create_block(draw_integer(0, 7), draw_integer(min_word_count, 600), [&](std::size_t) {
    if (random() % 16 == 0) bit_count = static_cast<int>(random() % (max_bit_count + 1));
    const std::uint64_t difference = bit_count == 0 ? 0 : random() >> (64 - bit_count);
    return word += random() % 2 == 0 ? difference : 0 - difference;
  });
  block.resize(block.size() + draw_integer(0, 15), std::byte{0xc3});
  return block;
}

TEST(BlockCompressionTest, SmoothFieldsShrinkAtAnyAlignment) {
  for (std::size_t offset = 0; offset < 8; ++offset) {
    EXPECT_LT(check_round_trip(create_block(offset, kValueCount, compute_smooth_value)), 0.5) << offset;
  }
}

TEST(BlockCompressionTest, FillValuesTakeHalfAByte) {
  EXPECT_LT(check_round_trip(create_block(3, kValueCount, [](std::size_t) { return 1e37; })), 0.07);
}

TEST(BlockCompressionTest, RandomBytesAreSentAsTheyAre) {
  std::mt19937_64 random(1);
  const Bytes block = create_block(0, kValueCount, [&](std::size_t) { return random(); });
  Bytes buffer;
  const EncodedBlock encoded = compress_block(block, buffer);
  EXPECT_FALSE(encoded.encoding);
  EXPECT_EQ(encoded.payload.data(), block.data());
}

TEST(BlockCompressionTest, OnlyNewAndSlowTransfersAreCompressed) {
  EXPECT_TRUE(is_compression_worthwhile(0, Duration::zero()));
  EXPECT_TRUE(is_compression_worthwhile(100 * kMiB, std::chrono::seconds(1)));
  EXPECT_FALSE(is_compression_worthwhile(1000 * kMiB, std::chrono::seconds(1)));
}

TEST(BlockCompressionTest, EveryBlockIsRestoredAndNoneGrows) {
  check_property(3000, [] {
    const Bytes block = draw_block(0, 64);
    Bytes buffer;
    const EncodedBlock encoded = compress_block(block, buffer);
    RC_ASSERT(encoded.payload.size() <= block.size());
    RC_ASSERT(decompress_copy(encoded) == block);
  });
}

TEST(BlockCompressionTest, BothWordEncodersGiveTheSameBytes) {
  check_property(3000, [] {
    const Bytes block = draw_block(0, 64);
    Bytes fastest_buffer;
    Bytes portable_buffer;
    RC_ASSERT(std::ranges::equal(compress_block(block, fastest_buffer).payload,
                                 compress_block(block, portable_buffer, WordEncoder::kPortable).payload));
  });
}

TEST(BlockCompressionTest, DamageGivesAnErrorOrTheOriginalBlock) {
  check_property(3000, [] {
    const Bytes block = draw_block(16, 24);
    Bytes buffer;
    const EncodedBlock encoded = compress_block(block, buffer);
    RC_ASSERT(encoded.encoding.has_value());
    BlockEncoding encoding = encoded.encoding.value_or(BlockEncoding{});
    Bytes payload(encoded.payload.begin(), encoded.payload.end());
    switch (draw_integer(0, 4)) {
      case 0:
        payload[draw_integer(0, std::ssize(payload) - 1)] ^= static_cast<std::byte>(draw_integer(1, 255));
        break;
      case 1:
        payload.resize(draw_integer(0, 2 * std::ssize(payload)));
        break;
      case 2:
        encoding.word_offset = draw_integer(0, 9);
        break;
      case 3:
        encoding.difference_order = draw_integer(0, 4);
        break;
      default:
        encoding.byte_count ^= 1U << draw_integer(0, 31);
    }
    try {
      RC_ASSERT(decompress_copy({encoding, payload}) == block);
    } catch (const Error& error) {
      RC_ASSERT(error.get_class() == ErrorClass::kIo);
    }
  });
}

}  // namespace
}  // namespace libra::storage
