#include "datatype/operation.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cmath>
#include <complex>
#include <random>

#include "base/bytes.h"
#include "datatype/constructors.h"
#include "datatype/number_types.h"

namespace libra {
namespace {

using enum OperationId;

constexpr OperationId kReductions[] = {kSum,        kMin,        kMax,       kProduct,    kBitwiseAnd,  kBitwiseOr,
                                       kBitwiseXor, kLogicalAnd, kLogicalOr, kLogicalXor, kMinLocation, kMaxLocation};

template <typename Number>
Number reduce_pair(OperationId operation, TypeId type, Number input, Number inout) {
  get_predefined_operation(operation).apply(&input, &inout, 1, get_predefined_type(type));
  return inout;
}

template <typename Integer>
void expect_integer_results(TypeId type) {
  const std::pair<OperationId, int> cases[] = {{kSum, 16},       {kProduct, 60},   {kMin, 6},         {kMax, 10},
                                               {kBitwiseAnd, 2}, {kBitwiseOr, 14}, {kBitwiseXor, 12}, {kLogicalAnd, 1},
                                               {kLogicalOr, 1},  {kLogicalXor, 0}};
  for (const auto& [operation, expected] : cases) {
    EXPECT_TRUE(reduce_pair<Integer>(operation, type, 6, 10) == static_cast<Integer>(expected))
        << get_predefined_operation(operation).get_name() << " on " << get_predefined_type(type).get_name();
  }
  const auto all_ones = static_cast<Integer>(-1);
  EXPECT_TRUE(reduce_pair<Integer>(kMin, type, all_ones, 1) == std::min<Integer>(all_ones, 1));
}

template <typename Real>
void expect_real_results(TypeId type, TypeId complex_type) {
  const std::pair<OperationId, float> cases[] = {{kSum, -2.5}, {kProduct, -6}, {kMin, -4}, {kMax, 1.5}};
  for (const auto& [operation, expected] : cases) {
    EXPECT_EQ(static_cast<float>(reduce_pair(operation, type, Real(1.5F), Real(-4.0F))), expected);
  }
  using Complex = std::array<Real, 2>;
  const Complex left{Real(1.0F), Real(2.0F)};
  const Complex right{Real(3.0F), Real(4.0F)};
  const auto widen = [](Complex value) { return std::complex<float>(float(value[0]), float(value[1])); };
  EXPECT_EQ(widen(reduce_pair(kSum, complex_type, left, right)), std::complex<float>(4, 6));
  EXPECT_EQ(widen(reduce_pair(kProduct, complex_type, left, right)), std::complex<float>(-5, 10));
}

// Bytes of 0x00, 0x80 and 0xff are frequent, so that zeros of both signs, NaNs and equal values occur.
Bytes create_operands(std::size_t size, std::mt19937& random) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size;) {
    const std::uint8_t choices[] = {0, 0, 0x80, 0xff, static_cast<std::uint8_t>(random())};
    const std::size_t length = std::min<std::size_t>(random() % 9, size - index);
    std::fill_n(&bytes[index], length, std::byte{choices[random() % std::size(choices)]});
    index += length;
  }
  return bytes;
}

// A whole unaligned array, and single elements with swapped operands, use different instructions.
void expect_same_bits_in_any_loop(ReductionKernel kernel, std::int64_t element_size) {
  std::mt19937 random(1);
  const std::int64_t size = 1003 * element_size;
  Bytes left = create_operands(size + 1, random);
  const Bytes right = create_operands(size + 1, random);
  Bytes result = right;
  kernel(&left[1], &result[1], size);
  for (std::int64_t offset = 1; offset <= size; offset += element_size) {
    kernel(&right[offset], &left[offset], element_size);
  }
  EXPECT_TRUE(std::equal(result.begin() + 1, result.end(), left.begin() + 1));
}

TEST(Operation, ComputesIntegerResults) {
  expect_integer_results<std::int8_t>(TypeId::kInt8);
  expect_integer_results<unsigned char>(TypeId::kUnsignedChar);
  expect_integer_results<short>(TypeId::kShort);
  expect_integer_results<std::uint16_t>(TypeId::kUint16);
  expect_integer_results<int>(TypeId::kInt);
  expect_integer_results<unsigned>(TypeId::kUnsigned);
  expect_integer_results<long>(TypeId::kLong);
  expect_integer_results<std::uint64_t>(TypeId::kUint64);
  expect_integer_results<__int128_t>(TypeId::kInteger16);
}

TEST(Operation, IntegerOverflowWraps) {
  EXPECT_EQ(reduce_pair(kSum, TypeId::kInt, INT_MAX, 1), INT_MIN);
  EXPECT_EQ(reduce_pair<std::uint16_t>(kProduct, TypeId::kUint16, 0xffff, 0xffff), 1);
}

TEST(Operation, ComputesRealAndComplexResults) {
  expect_real_results<Binary16>(TypeId::kReal2, TypeId::kComplex4);
  expect_real_results<float>(TypeId::kFloat, TypeId::kComplex);
  expect_real_results<double>(TypeId::kDouble, TypeId::kCDoubleComplex);
  expect_real_results<long double>(TypeId::kLongDouble, TypeId::kCLongDoubleComplex);
  expect_real_results<Binary128>(TypeId::kReal16, TypeId::kComplex32);
}

TEST(Operation, ExtremaPropagateNanAndOrderZeros) {
  EXPECT_TRUE(std::isnan(reduce_pair<double>(kMax, TypeId::kDouble, NAN, 1)));
  EXPECT_TRUE(std::isnan(reduce_pair<double>(kMin, TypeId::kDouble, 1, NAN)));
  EXPECT_TRUE(std::signbit(reduce_pair(kMin, TypeId::kDouble, 0.0, -0.0)));
  EXPECT_FALSE(std::signbit(reduce_pair(kMax, TypeId::kDouble, 0.0, -0.0)));
}

TEST(Operation, ResultBitsDependOnlyOnTheOperands) {
  for (std::uintptr_t index = 0; index < kTypeIdCount; ++index) {
    const Datatype* type = find_predefined_type(kTypeHandleBase + index);
    if (type == nullptr) continue;
    for (const OperationId operation : kReductions) {
      const ReductionKernel kernel = select_reduction_kernel(operation, type->get_id());
      SCOPED_TRACE(std::string(get_predefined_operation(operation).get_name()) + " on " + type->get_name());
      if (kernel != nullptr) expect_same_bits_in_any_loop(kernel, type->get_size());
    }
  }
}

TEST(Operation, LocationIsTheLowestIndexOfTheExtremum) {
  struct Pair {
    double value;
    int index;
    bool operator==(const Pair&) const = default;
  };
  const std::vector<Pair> input{{1, 7}, {2, 7}, {3, 7}, {2, 1}};
  std::vector<Pair> minima(input.size(), {2, 5});
  std::vector<Pair> maxima = minima;
  const Datatype& type = get_predefined_type(TypeId::kDoubleInt);
  get_predefined_operation(kMinLocation).apply(input.data(), minima.data(), 4, type);
  get_predefined_operation(kMaxLocation).apply(input.data(), maxima.data(), 4, type);
  EXPECT_EQ(minima, (std::vector<Pair>{{1, 7}, {2, 5}, {2, 5}, {2, 1}}));
  EXPECT_EQ(maxima, (std::vector<Pair>{{2, 5}, {2, 5}, {3, 7}, {2, 1}}));
}

TEST(Operation, LeavesTheGapsOfADerivedTypeUnchanged) {
  constexpr int kCount = 5000;
  const std::vector<int> input(2 * kCount, 1);
  std::vector<int> inout(2 * kCount, 10);
  const Ref<Datatype> type = create_vector_type(kCount, 1, 2 * sizeof(int), get_predefined_type(TypeId::kInt));
  get_predefined_operation(kSum).apply(input.data(), inout.data(), 1, *type);
  for (int index = 0; index < 2 * kCount; ++index) ASSERT_EQ(inout[index], index % 2 == 0 ? 11 : 10);
}

TEST(Operation, OnlyExactOperationsAreOrderIndependent) {
  EXPECT_TRUE(get_predefined_operation(kSum).is_order_independent(get_predefined_type(TypeId::kInt)));
  EXPECT_TRUE(get_predefined_operation(kMax).is_order_independent(get_predefined_type(TypeId::kDouble)));
  EXPECT_FALSE(get_predefined_operation(kSum).is_order_independent(get_predefined_type(TypeId::kDouble)));
}

TEST(Operation, SplitsACountAboveTheLimitOfTheUserFunction) {
  std::array<double, 8> values{};
  using Calls = std::vector<std::pair<void*, std::int64_t>>;
  Calls calls;
  const auto record_call = [&](void*, void* inout, std::int64_t count, const Datatype&) {
    calls.emplace_back(inout, count);
  };
  Operation(record_call, 3, true).apply(values.data(), values.data(), 8, get_predefined_type(TypeId::kDouble));
  EXPECT_EQ(calls, (Calls{{&values[0], 3}, {&values[3], 3}, {&values[6], 2}}));
}

TEST(Binary16, ConvertsEveryNumberExactlyAndRoundsTiesToEven) {
  const auto encode = [](float value) { return std::bit_cast<std::uint16_t>(Binary16(value)); };
  const auto decode = [](std::uint16_t bits) { return static_cast<float>(std::bit_cast<Binary16>(bits)); };
  EXPECT_EQ(decode(0xc000), -2);
  EXPECT_EQ(encode(65520), 0x7c00);
  for (std::uint16_t bits = 0; bits < 0x7bff; ++bits) {
    ASSERT_EQ(encode(decode(bits)), bits);
    ASSERT_EQ(encode((decode(bits) + decode(bits + 1)) / 2), bits + bits % 2);
  }
}

}  // namespace
}  // namespace libra
