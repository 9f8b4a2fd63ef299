#include "launcher/time_limit.h"

#include <gtest/gtest.h>

#include "support/error_matcher.h"

namespace libra {
namespace {

TEST(TimeLimit, TakesSecondsOrAClockTime) {
  EXPECT_EQ(parse_time_limit("0"), 0);
  EXPECT_EQ(parse_time_limit("2.5"), 2.5);
  EXPECT_EQ(parse_time_limit("36:00:09"), 129609);
  EXPECT_EQ(parse_time_limit("1-12:01:00"), 129660);
}

TEST(TimeLimit, RefusesOtherText) {
  for (const char* text :
       {"6:00", "1-12", "1-12:00", "0:99:00", "6h", "-5", "nan", "inf", "1e30", "1::2", "1:2:3:4", "-1:2:3"})
    EXPECT_THAT([&] { parse_time_limit(text); }, throws_error(ErrorClass::kArgument, text)) << text;
}

}  // namespace
}  // namespace libra
