#include "datatype/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>
#include <vector>

namespace libra {
namespace {

using State = ExactSum::State;

constexpr std::size_t kDigitCount = ExactSum::kDigitCount;
constexpr std::size_t kNanFlag = kDigitCount;
constexpr std::size_t kPositiveInfinityFlag = kDigitCount + 1;
constexpr std::size_t kNegativeInfinityFlag = kDigitCount + 2;

constexpr int kDigitBitCount = 32;
constexpr std::int64_t kDigitMask = (std::int64_t{1} << kDigitBitCount) - 1;
constexpr int kFractionBitCount = 52;
constexpr std::uint64_t kImplicitBit = std::uint64_t{1} << kFractionBitCount;
constexpr std::uint64_t kSpecialExponent = 0x7ff;

// A bin holds the values with one sign and exponent; its index is their top 12 bits.
constexpr std::size_t kBinCount = 4096;
// Neighbouring values often share a bin. Alternating between lanes shortens the chain of dependent additions.
constexpr std::size_t kLaneCount = 2;
// Below this, clearing and scanning the bins costs more than they save.
constexpr std::size_t kMinBinnedValueCount = 4096;

std::size_t get_bin(double value) { return std::bit_cast<std::uint64_t>(value) >> kFractionBitCount; }

std::uint64_t get_significand(double value) {
  const std::uint64_t fraction = std::bit_cast<std::uint64_t>(value) & (kImplicitBit - 1);
  return fraction | std::uint64_t{(get_bin(value) & kSpecialExponent) != 0} << kFractionBitCount;
}

// Adds a sum of significands of one bin to the digits. Returns false if the bin is that of infinity and NaN.
bool add_bin(State& state, std::size_t bin, std::uint64_t significand_sum) {
  const std::uint64_t exponent = bin & kSpecialExponent;
  if (exponent == kSpecialExponent) return false;
  const std::int64_t sign = bin > kSpecialExponent ? -1 : 1;
  const std::size_t shift = std::max<std::size_t>(exponent, 1) - 1;
  const __uint128_t shifted = __uint128_t{significand_sum} << shift % kDigitBitCount;
  std::int64_t* const digits = &state[shift / kDigitBitCount];
  digits[0] += sign * static_cast<std::uint32_t>(shifted);
  digits[1] += sign * static_cast<std::uint32_t>(shifted >> kDigitBitCount);
  digits[2] += sign * static_cast<std::uint32_t>(shifted >> 2 * kDigitBitCount);
  return true;
}

// This function and the next skip values that are not finite, and return whether all are finite.
bool add_directly(State& state, std::span<const double> values) {
  bool is_finite = true;
  for (const double value : values) is_finite &= add_bin(state, get_bin(value), get_significand(value));
  return is_finite;
}

// One integer addition per value. A bin moves to the digits when its top bit is set, after 1,024 values or more.
bool add_through_bins(State& state, std::span<const double> values) {
  std::vector<std::array<std::uint64_t, kLaneCount>> bins(kBinCount);
  bool is_finite = add_directly(state, values.last(values.size() % kLaneCount));
  for (std::size_t index = 0; index + kLaneCount <= values.size(); index += kLaneCount) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      const double value = values[index + lane];
      std::uint64_t& sum = bins[get_bin(value)][lane];
      sum += get_significand(value);
      if (static_cast<std::int64_t>(sum) < 0) [[unlikely]] {
        is_finite &= add_bin(state, get_bin(value), std::exchange(sum, 0));
      }
    }
  }
  for (std::size_t bin = 0; bin < kBinCount; ++bin) {
    for (const std::uint64_t sum : bins[bin]) is_finite &= sum == 0 || add_bin(state, bin, sum);
  }
  return is_finite;
}

// It compares bits, since comparing a signaling NaN or a subnormal number raises a floating-point exception.
void flag_special_values(State& state, std::span<const double> values) {
  for (const double value : values) {
    const std::size_t bin = get_bin(value);
    if ((bin & kSpecialExponent) != kSpecialExponent) continue;
    const std::size_t infinity_flag = bin > kSpecialExponent ? kNegativeInfinityFlag : kPositiveInfinityFlag;
    state[get_significand(value) == kImplicitBit ? infinity_flag : kNanFlag] = 1;
  }
}

// Afterwards the top digit has the sign of the number, and every other digit lies in [0, 2^32).
void propagate_carries(State& state) {
  for (std::size_t index = 0; index + 1 < kDigitCount; ++index) {
    state[index + 1] += state[index] >> kDigitBitCount;
    state[index] &= kDigitMask;
  }
}

// The digits are not negative. Integer arithmetic keeps the result independent of the floating-point environment.
double round_magnitude(const State& state) {
  std::size_t top = kDigitCount - 1;
  while (top > 2 && state[top] == 0) --top;
  const std::size_t bottom = top - 2;
  const auto upper_bits = static_cast<std::uint64_t>(state[top]) << kDigitBitCount | state[top - 1];
  const __uint128_t window = __uint128_t{upper_bits} << kDigitBitCount | state[bottom];
  const int window_bit_count = static_cast<int>(std::bit_width(upper_bits)) + kDigitBitCount;
  const int shift = std::max(window_bit_count - kFractionBitCount - 1, 0);
  auto significand = static_cast<std::uint64_t>(window >> shift);
  const __uint128_t unit = __uint128_t{1} << shift;
  const __uint128_t twice_remainder = 2 * (window & (unit - 1));
  const bool has_lower_bits = std::any_of(state.begin(), state.begin() + bottom, [](auto digit) { return digit != 0; });
  if (twice_remainder > unit || (twice_remainder == unit && (has_lower_bits || significand % 2 == 1))) ++significand;
  // The significand's leading bit, if any, carries into the exponent field.
  const std::uint64_t bits = ((bottom * kDigitBitCount + shift) << kFractionBitCount) + significand;
  return std::bit_cast<double>(std::min(bits, kSpecialExponent << kFractionBitCount));
}

}  // namespace

void ExactSum::add(std::span<const double> values) {
  const bool is_binned = values.size() >= kMinBinnedValueCount;
  const bool is_finite = is_binned ? add_through_bins(state_, values) : add_directly(state_, values);
  if (!is_finite) flag_special_values(state_, values);
  propagate_carries(state_);
}

double ExactSum::round_to_double() const {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const bool has_positive_infinity = state_[kPositiveInfinityFlag] != 0;
  const bool has_negative_infinity = state_[kNegativeInfinityFlag] != 0;
  if (state_[kNanFlag] != 0 || (has_positive_infinity && has_negative_infinity)) return NAN;
  if (has_positive_infinity || has_negative_infinity) return has_positive_infinity ? kInfinity : -kInfinity;
  State state = state_;
  propagate_carries(state);
  if (state[kDigitCount - 1] >= 0) return round_magnitude(state);
  for (std::int64_t& digit : state) digit = -digit;
  propagate_carries(state);
  return -round_magnitude(state);
}

}  // namespace libra
