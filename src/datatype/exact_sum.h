#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace libra {

// The sum of any number of doubles without rounding error, as a fixed-point number in units of 2^-1074.
//
// Invariant: the sum of the finite values is the sum of state[i] * 2^(32 i), and between calls of add() each digit is
// below 2^32 in magnitude. The states of up to 2^31 accumulators therefore merge by element-wise integer addition
// (MPI_SUM on MPI_INT64_T), in any order. Cost: O(1) per value.
class ExactSum {
 public:
  // 2,098 bits for the range of double and 78 for carries.
  static constexpr std::size_t kDigitCount = 68;
  // After the digits come the flags for NaN, positive infinity and negative infinity.
  using State = std::array<std::int64_t, kDigitCount + 3>;

  void add(std::span<const double> values);
  State& get_state() { return state_; }

  // The sum, rounded to nearest with ties to even. It is NaN if a value is NaN or if both infinities occur, and +0
  // if the sum is zero.
  double round_to_double() const;

 private:
  State state_{};
};

}  // namespace libra
