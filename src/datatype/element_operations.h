#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "datatype/number_types.h"

// The predefined operations on one packed element.
//
// Invariant: each is commutative to the last bit, so that a result cannot depend on the operand order that the
// compiler picks for the vector and scalar parts of a loop. Therefore every NaN result is the same quiet NaN, and
// minimum and maximum are those of IEEE 754-2019: they propagate NaN, and -0 is below +0.
namespace libra {

template <typename Number>
inline constexpr bool kIsReal = std::is_floating_point_v<Number> || std::is_same_v<Number, Binary128>;

// The type that arithmetic on a stored number uses.
template <typename Stored>
using ComputedType = std::conditional_t<std::is_same_v<Stored, Binary16>, float, Stored>;

template <typename Stored>
ComputedType<Stored> load_operand(const std::byte* address) {
  return static_cast<ComputedType<Stored>>(load_number<Stored>(address));
}

template <typename Number>
bool are_unordered(Number left, Number right) {
  if constexpr (kIsReal<Number>) return __builtin_isunordered(left, right);
  return false;
}

// Returns `result`, or the quiet NaN if `left` or `right` is a NaN.
template <typename Number>
Number propagate_nan(Number left, Number right, Number result) {
  if constexpr (kIsReal<Number>) return are_unordered(left, right) ? static_cast<Number>(NAN) : result;
  return result;
}

template <typename Number>
Number canonicalize_nan(Number value) {
  return propagate_nan(value, value, value);
}

// Sum and Product take integers as unsigned types, which wrap and give the same bits as signed ones.
struct Sum {
  template <typename Number>
  static Number combine(Number left, Number right) {
    return canonicalize_nan<Number>(left + right);
  }
};

struct Product {
  template <typename Number>
  static Number combine(Number left, Number right) {
    // The factor 1U keeps a narrow integer from being promoted to a signed int.
    return canonicalize_nan<Number>(1U * left * right);
  }
};

template <bool kIsMaximum>
struct Extremum {
  template <typename Number>
  static bool is_preferred(Number left, Number right) {
    return kIsMaximum ? left > right : left < right;
  }

  template <typename Number>
  static Number combine(Number left, Number right) {
    const Number first = is_preferred(left, right) ? left : right;
    if constexpr (kIsReal<Number>) {
      const Number second = is_preferred(right, left) ? right : left;
      return propagate_nan(left, right, merge_signs(first, second));
    }
    return first;
  }

 private:
  // The arguments are equal, so they can differ only in the sign of zero.
  template <typename Real>
  static Real merge_signs(Real first, Real second) {
    if constexpr (sizeof(Real) <= sizeof(std::uint64_t)) {
      using Bits = std::conditional_t<sizeof(Real) == sizeof(std::uint32_t), std::uint32_t, std::uint64_t>;
      const auto first_bits = std::bit_cast<Bits>(first);
      const auto second_bits = std::bit_cast<Bits>(second);
      return std::bit_cast<Real>(kIsMaximum ? first_bits & second_bits : first_bits | second_bits);
    } else {
      return std::signbit(static_cast<long double>(first)) == kIsMaximum ? second : first;
    }
  }
};

using Minimum = Extremum<false>;
using Maximum = Extremum<true>;

struct BitwiseAnd {
  static auto combine(auto left, auto right) { return left & right; }
};

struct BitwiseOr {
  static auto combine(auto left, auto right) { return left | right; }
};

struct BitwiseXor {
  static auto combine(auto left, auto right) { return left ^ right; }
};

template <typename Bitwise>
struct Logical {
  static int combine(auto left, auto right) { return Bitwise::combine(int{left != 0}, int{right != 0}); }
};

// Each of the element reducers below has the packed size kSize and reduces one element into `inout`.

template <typename Operator, typename Stored>
struct ScalarReducer {
  static constexpr std::size_t kSize = sizeof(Stored);

  static void reduce(const std::byte* input, std::byte* inout) {
    store_number(inout,
                 static_cast<Stored>(Operator::combine(load_operand<Stored>(input), load_operand<Stored>(inout))));
  }
};

template <typename Stored>
struct ComplexProductReducer {
  static constexpr std::size_t kSize = 2 * sizeof(Stored);

  static void reduce(const std::byte* input, std::byte* inout) {
    const auto left_real = load_operand<Stored>(input);
    const auto left_imaginary = load_operand<Stored>(input + sizeof(Stored));
    const auto right_real = load_operand<Stored>(inout);
    const auto right_imaginary = load_operand<Stored>(inout + sizeof(Stored));
    const auto real = canonicalize_nan(left_real * right_real - left_imaginary * right_imaginary);
    const auto imaginary = canonicalize_nan(left_real * right_imaginary + left_imaginary * right_real);
    store_number(inout, static_cast<Stored>(real));
    store_number(inout + sizeof(Stored), static_cast<Stored>(imaginary));
  }
};

// MPI_MINLOC and MPI_MAXLOC. The index is that of the NaN or else of the extremum; of two such, the lower.
template <typename Operator, typename Value, typename Index>
struct LocationReducer {
  static constexpr std::size_t kSize = sizeof(Value) + sizeof(Index);

  static void reduce(const std::byte* input, std::byte* inout) {
    const auto left = load_number<Value>(input);
    const auto right = load_number<Value>(inout);
    const auto left_index = load_number<Index>(input + sizeof(Value));
    const auto right_index = load_number<Index>(inout + sizeof(Value));
    const Index index = is_selected(left, right)   ? left_index
                        : is_selected(right, left) ? right_index
                                                   : Minimum::combine(left_index, right_index);
    store_number(inout, Operator::combine(left, right));
    store_number(inout + sizeof(Value), index);
  }

 private:
  static bool is_selected(Value value, Value other) {
    if (are_unordered(value, other)) return !are_unordered(other, other);
    if constexpr (kIsReal<Value>) {
      if (value == other) return Operator::is_preferred(get_sign(value), get_sign(other));
    }
    return Operator::is_preferred(value, other);
  }

  static int get_sign(Value value) { return std::signbit(static_cast<double>(value)) ? -1 : 1; }
};

}  // namespace libra
