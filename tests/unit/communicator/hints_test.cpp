#include "communicator/hints.h"

#include <gmock/gmock.h>

#include "support/error_matcher.h"

namespace libra {
namespace {

TEST(Hints, KeepsOnlyKnownKeysWithValidValues) {
  const Hints hints = merge_hints({{"mpi_assert_no_any_tag", "true"}},
                                  {{"mpi_assert_no_any_tag", "maybe"}, {"unknown", "1"}, {kGridExtentsKey, "8x4"}});
  EXPECT_EQ(hints, (Hints{{"mpi_assert_no_any_tag", "true"}, {kGridExtentsKey, "8x4"}}));
  EXPECT_THAT(parse_grid_extents(hints), testing::ElementsAre(8, 4));
}

TEST(Hints, RejectsMalformedGridExtents) {
  for (const std::string value : {"", "x", "8x", "8x0", "8x-4", "8,4", "8x4 ", "99999999999999999999"}) {
    const auto merge = [&] { merge_hints({}, {{kGridExtentsKey, value}}); };
    EXPECT_THAT(merge, throws_error(ErrorClass::kInfoValue, "libra_grid_extents=\"" + value + "\""));
  }
}

}  // namespace
}  // namespace libra
