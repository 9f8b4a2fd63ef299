#include "datatype/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <random>

#include "support/property.h"

namespace libra {
namespace {

using Values = std::vector<double>;

double sum_exactly(const Values& values) {
  ExactSum sum;
  sum.add(values);
  return sum.round_to_double();
}

// Finite values with every exponent.
Values draw_finite_values(std::int64_t max_count) {
  std::mt19937_64 random(draw_integer(0, 1'000'000));
  Values values(draw_integer(0, max_count));
  for (double& value : values) {
    do {
      value = std::bit_cast<double>(random());
    } while (!std::isfinite(value));
  }
  return values;
}

TEST(ExactSum, RoundsToNearestWithTiesToEven) {
  EXPECT_EQ(sum_exactly({1, 0x1p-53}), 1);
  EXPECT_EQ(sum_exactly({1, 0x1p-53, DBL_TRUE_MIN}), 1 + 0x1p-52);
  EXPECT_EQ(sum_exactly({1 + 0x1p-52, 0x1p-53}), 1 + 0x1p-51);
  EXPECT_EQ(sum_exactly({-1 - 0x1p-52, -0x1p-53, DBL_TRUE_MIN}), -1 - 0x1p-52);
}

TEST(ExactSum, KeepsSubnormalValues) {
  EXPECT_EQ(sum_exactly({DBL_MAX, DBL_TRUE_MIN, -DBL_MAX}), DBL_TRUE_MIN);
  EXPECT_EQ(sum_exactly({DBL_MIN, -DBL_TRUE_MIN}), DBL_MIN - DBL_TRUE_MIN);
}

TEST(ExactSum, OverflowsOnlyInTheResult) {
  EXPECT_EQ(sum_exactly({DBL_MAX, DBL_MAX, -DBL_MAX}), DBL_MAX);
  EXPECT_EQ(sum_exactly({DBL_MAX, 0x1p969}), DBL_MAX);
  EXPECT_EQ(sum_exactly({DBL_MAX, 0x1p970}), INFINITY);
  EXPECT_EQ(sum_exactly(Values(100'000, -DBL_MAX)), -INFINITY);
}

TEST(ExactSum, ZeroIsPositive) {
  for (const Values& values : {Values{}, Values{-0.0}, Values{-3, 3}}) {
    EXPECT_EQ(std::bit_cast<std::uint64_t>(sum_exactly(values)), 0);
  }
}

TEST(ExactSum, PropagatesSpecialValuesInShortAndLongArrays) {
  for (const std::size_t count : {2, 10'000}) {
    Values values(count, 1);
    values[0] = -INFINITY;
    EXPECT_EQ(sum_exactly(values), -INFINITY);
    values[1] = INFINITY;
    EXPECT_TRUE(std::isnan(sum_exactly(values)));
    values[0] = NAN;
    EXPECT_TRUE(std::isnan(sum_exactly(values)));
  }
}

TEST(ExactSum, SumOfTwoValuesEqualsHardwareAddition) {
  check_property(20'000, [] {
    const int exponent = draw_integer(-1074, 971);
    const double left = std::ldexp(draw_integer(-(1L << 53) + 1, (1L << 53) - 1), exponent);
    const double right = std::ldexp(draw_integer(-(1L << 53), 1L << 53), exponent - draw_integer(1, 110));
    RC_ASSERT(sum_exactly({left, right}) == left + right);
  });
}

TEST(ExactSum, EqualsRoundedIntegerSum) {
  check_property(200, [] {
    std::mt19937_64 random(draw_integer(0, 1'000'000));
    const int exponent = draw_integer(-1000, 800);
    const int shift_count = draw_integer(1, 50);
    Values values(draw_integer(0, 20'000));
    __int128_t expected = 0;
    for (double& value : values) {
      const __int128_t integer = __int128_t{static_cast<std::int64_t>(random()) >> 11} << random() % shift_count;
      expected += integer;
      value = std::ldexp(static_cast<double>(integer), exponent);
    }
    RC_ASSERT(sum_exactly(values) == std::ldexp(static_cast<double>(expected), exponent));
  });
}

TEST(ExactSum, MergedPartsCancelExactly) {
  check_property(200, [] {
    Values values = draw_finite_values(10'000);
    for (const double value : Values(values)) values.push_back(-value);
    values.push_back(0.1);
    std::shuffle(values.begin(), values.end(), std::mt19937_64(draw_integer(0, 1000)));
    ExactSum total;
    for (std::span<const double> remaining = values; !remaining.empty();) {
      const std::size_t count = draw_integer(1, std::ssize(remaining));
      ExactSum part;
      part.add(remaining.first(count));
      std::ranges::transform(part.get_state(), total.get_state(), total.get_state().begin(), std::plus{});
      remaining = remaining.subspan(count);
    }
    RC_ASSERT(total.round_to_double() == 0.1);
  });
}

}  // namespace
}  // namespace libra
