#include "transport/home_core.h"

#include <gtest/gtest.h>

#include "base/core_set.h"
#include "base/usable_cores.h"

namespace libra {
namespace {

TEST(HomeCore, ExchangedHomesSurviveANewPolicy) {
  const cpu_set_t allowed = read_allowed_cores();
  const int core_count = CPU_COUNT(&allowed);
  if (core_count < 2 || core_count != count_usable_cores()) GTEST_SKIP() << "needs 2 cores without a CPU quota";
  const NodeSegment segment = NodeSegment::create({Placement::create_even(core_count, 1), 0, core_count + 1});
  for (int index = 0; index < core_count; ++index) EXPECT_TRUE(HomeCore(segment, index).is_assigned());
  std::atomic<int>& first_core = segment.get_rank_status(0).core_number;
  std::atomic<int>& second_core = segment.get_rank_status(1).core_number;
  first_core = second_core.exchange(first_core);

  EXPECT_TRUE(HomeCore(segment, 0).is_assigned());
  EXPECT_EQ(first_core - 1, select_core(allowed, 0, 1));
  EXPECT_EQ(second_core - 1, select_core(allowed, 0, 0));
}

}  // namespace
}  // namespace libra
