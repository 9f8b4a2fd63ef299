#include "transport/overloaded_host.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

#include "base/usable_cores.h"

namespace libra {
namespace {

int get_nice_value() { return ::getpriority(PRIO_PROCESS, 0); }

// Returns the nice value of a new thread that acts as a rank of a job on two nodes.
int compute_rank_nice_value(int ranks_per_node, int host_process_count) {
  const NodeSegment segment = NodeSegment::create(
      {.placement = Placement::create_even(2 * ranks_per_node, 2), .host_process_count = host_process_count});
  const auto run_rank = [&] {
    lower_rank_priority(segment);
    return get_nice_value();
  };
  return std::async(std::launch::async, run_rank).get();
}

TEST(OverloadedHostTest, OnlyTheRankThreadLosesPriority) {
  const int initial_value = get_nice_value();
  const int rank_count = 2 * count_usable_cores();
  EXPECT_EQ(compute_rank_nice_value(rank_count, rank_count + 1), std::min(initial_value + 5, 19));
  EXPECT_EQ(get_nice_value(), initial_value);
}

TEST(OverloadedHostTest, PriorityStaysWithoutOtherHosts) {
  const int rank_count = 2 * count_usable_cores();
  EXPECT_EQ(compute_rank_nice_value(rank_count, 2 * (rank_count + 1)), get_nice_value());
}

TEST(OverloadedHostTest, PriorityStaysWithEnoughCores) {
  EXPECT_EQ(compute_rank_nice_value(1, std::min(2, count_usable_cores())), get_nice_value());
}

}  // namespace
}  // namespace libra
