#include "transport/overloaded_host.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>
#include <iostream>

#include "base/format.h"
#include "base/usable_cores.h"
#include "transport/library_thread.h"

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

// The loss of priority is permanent, so it happens in a child process.
TEST(OverloadedHostDeathTest, OnlyTheProgramsThreadsLosePriority) {
  const auto run_child = [] {
    std::promise<pid_t> library_thread_id;
    start_library_thread([&] {
      library_thread_id.set_value(::gettid());
      for (;;) ::pause();
    });
    const int initial_value = get_nice_value();
    const int rank_count = 2 * count_usable_cores();
    const int calling_value = compute_rank_nice_value(rank_count, rank_count + 1);
    std::cerr << "calling=" << calling_value << " other=" << get_nice_value() << " library_change="
              << ::getpriority(PRIO_PROCESS, library_thread_id.get_future().get()) - initial_value;
    std::_Exit(0);
  };
  const int expected_value = std::min(get_nice_value() + 5, 19);
  EXPECT_EXIT(run_child(), testing::ExitedWithCode(0),
              format_text("calling={} other={} library_change=0", expected_value, expected_value));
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
