#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <type_traits>

// The IEEE 754 formats that C++20 has no type for, and access to numbers at any alignment.
namespace libra {

#ifdef __SIZEOF_FLOAT128__
using Binary128 = __float128;
#else
using Binary128 = long double;
static_assert(std::numeric_limits<long double>::digits == 113);
#endif

// Arithmetic goes through float, whose 24 significant bits make the second rounding harmless.
class Binary16 {
 public:
  Binary16() = default;

  explicit Binary16(float value) : bits_(std::isnan(value) ? kNan : encode_magnitude(std::fabs(value))) {
    if (std::signbit(value)) bits_ |= kSignBit;
  }

  explicit operator float() const {
    const float magnitude = decode_magnitude(bits_ & ~kSignBit);
    return (bits_ & kSignBit) != 0 ? -magnitude : magnitude;
  }

 private:
  static constexpr int kSignBit = 0x8000;
  static constexpr int kInfinity = 0x7c00;
  static constexpr int kNan = 0x7e00;
  static constexpr int kFractionBitCount = 10;
  static constexpr int kSubnormalExponent = -24;  // Of the last bit.

  static int encode_magnitude(float magnitude) {
    if (magnitude == 0 || std::isinf(magnitude)) return magnitude == 0 ? 0 : kInfinity;
    const int shift = std::max(std::ilogb(magnitude) - kFractionBitCount - kSubnormalExponent, 0);
    const int significand = static_cast<int>(std::nearbyint(std::ldexp(magnitude, -kSubnormalExponent - shift)));
    return std::min((shift << kFractionBitCount) + significand, kInfinity);
  }

  static float decode_magnitude(int bits) {
    if (bits >= kInfinity) return bits == kInfinity ? INFINITY : NAN;
    const int shift = std::max((bits >> kFractionBitCount) - 1, 0);
    return std::ldexp(static_cast<float>(bits - (shift << kFractionBitCount)), kSubnormalExponent + shift);
  }

  std::uint16_t bits_ = 0;
};

template <typename Number>
Number load_number(const std::byte* address) {
  Number value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

// Zeroes the padding of an x87 long double, so that equal values have equal bytes.
template <typename Number>
void store_number(std::byte* address, Number value) {
  constexpr bool kIsX87 = std::is_same_v<Number, long double> && std::numeric_limits<long double>::digits == 64;
  constexpr std::size_t kValueSize = kIsX87 ? 10 : sizeof(Number);
  std::memcpy(address, &value, kValueSize);
  if constexpr (kIsX87) std::memset(address + kValueSize, 0, sizeof(Number) - kValueSize);
}

}  // namespace libra
