#pragma once

namespace libra {

// Returns `value`, of which the optimizer then knows neither the origin nor the range.
template <typename Scalar>
Scalar make_opaque(Scalar value) {
  asm("" : "+r"(value));
  return value;
}

}  // namespace libra
