#pragma once

#include <cstdint>

#include "base/error.h"

// Arithmetic on sizes and displacements that throws kCount where the result does not fit 64 bits.
namespace libra {

inline std::int64_t add_sizes(std::int64_t left, std::int64_t right) {
  std::int64_t result = 0;
  if (!__builtin_add_overflow(left, right, &result)) return result;
  throw_error(ErrorClass::kCount, "size or displacement {} + {} overflows 64 bits", left, right);
}

inline std::int64_t subtract_sizes(std::int64_t left, std::int64_t right) {
  std::int64_t result = 0;
  if (!__builtin_sub_overflow(left, right, &result)) return result;
  throw_error(ErrorClass::kCount, "size or displacement {} - {} overflows 64 bits", left, right);
}

inline std::int64_t multiply_sizes(std::int64_t left, std::int64_t right) {
  std::int64_t result = 0;
  if (!__builtin_mul_overflow(left, right, &result)) return result;
  throw_error(ErrorClass::kCount, "size or displacement {} * {} overflows 64 bits", left, right);
}

}  // namespace libra
