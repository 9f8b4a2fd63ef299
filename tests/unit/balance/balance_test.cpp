// Runs SwapPlanner and GainEstimator on a simulated host whose ranks all wait for the last one in each step.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <random>

#include "balance/gain_estimator.h"
#include "balance/swap_planner.h"

namespace libra {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr int kCoreCount = 8;
constexpr Duration kInterval = 20ms;
constexpr double kIntervalS = 0.02;
constexpr int kStepCount = 600;

struct Host {
  std::function<double(int core, int step)> get_speed = [](int, int) { return 1; };
  std::function<double(int rank, int step)> get_work_s = [](int, int) { return 0.7; };
  double swap_cost_s = 0.0002;
  bool should_rotate = true;
  bool should_pull = false;
  bool is_measured = true;
};

struct Outcome {
  double step_s = 0;
  double swapping_share = 0;  // of the intervals
};

std::vector<RankPlacement> create_placements(int count) {
  std::vector<RankPlacement> ranks(count);
  for (int index = 0; index < count; ++index) ranks[index] = {index, index, 0, true};
  return ranks;
}

void apply_swap(const CoreSwap& swap, std::vector<RankPlacement>& ranks) {
  std::swap(ranks[swap.first.local_index].core, ranks[swap.second.local_index].core);
}

Outcome simulate_host(const Host& host) {
  SwapPlanner planner(host.should_rotate, host.should_pull);
  GainEstimator estimator;
  std::vector<RankPlacement> ranks = create_placements(kCoreCount);
  double interval_count = 0;
  double swapping_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    std::vector<double> work_s(kCoreCount);
    for (int rank = 0; rank < kCoreCount; ++rank) work_s[rank] = host.get_work_s(rank, step);
    for (int computing_count = kCoreCount; computing_count > 0; ++interval_count) {
      computing_count = 0;
      for (RankPlacement& rank : ranks) {
        rank.is_computing = (work_s[rank.local_index] -= kIntervalS * host.get_speed(rank.core, step)) > 0;
        computing_count += rank.is_computing ? 1 : 0;
      }
      estimator.record_activity(
          {kInterval, 1.0 * computing_count / kCoreCount, computing_count == 0 ? 1U : 0U, computing_count == 0});
      if (host.is_measured && !estimator.should_swap()) continue;
      ++swapping_count;
      for (const CoreSwap& swap : planner.plan_swaps(ranks)) {
        apply_swap(swap, ranks);
        work_s[swap.second.local_index] += host.swap_cost_s;
        if (swap.first.is_computing) work_s[swap.first.local_index] += host.swap_cost_s;
      }
    }
  }
  return {interval_count * kIntervalS / kStepCount, swapping_count / interval_count};
}

double get_random_fraction(int index, int step) {
  std::seed_seq seed{index, step};
  std::minstd_rand generator(seed);
  return std::uniform_real_distribution()(generator);
}

// Two cores, which change with each step, have half the speed. The step takes 1.4 s, and its limit is 0.8 s.
double get_uneven_speed(int core, int step) { return (core + 3 * step) % kCoreCount < 2 ? 0.5 : 1; }

TEST(Balance, RotationNearlyReachesTheMeanSpeed) {
  EXPECT_LT(simulate_host({.get_speed = get_uneven_speed}).step_s, 0.88);
}

TEST(Balance, PullHalvesTheDelay) {
  const Host host{.get_speed = get_uneven_speed, .should_rotate = false, .should_pull = true, .is_measured = false};
  EXPECT_LT(simulate_host(host).step_s, 1.15);
}

TEST(Balance, EvenCoresGetNoSwaps) { EXPECT_EQ(simulate_host({}).swapping_share, 0); }

TEST(Balance, FixedImbalanceGetsOnlyTrials) {
  EXPECT_LT(simulate_host({.get_work_s = [](int rank, int) { return rank == 3 ? 1.4 : 0.7; }}).swapping_share, 0.05);
}

TEST(Balance, RandomImbalanceCostsUnderOnePercent) {
  const auto get_work_s = [](int rank, int step) { return 0.5 + 0.5 * get_random_fraction(rank, step); };
  const Host plain_host{.get_work_s = get_work_s, .should_rotate = false};
  EXPECT_LT(simulate_host({.get_work_s = get_work_s}).step_s, 1.01 * simulate_host(plain_host).step_s);
}

TEST(Balance, SwapsThatCostMoreThanTheyGainStop) {
  const auto get_speed = [](int core, int) { return core == 0 ? 0.85 : 1; };
  EXPECT_LT(simulate_host({.get_speed = get_speed, .swap_cost_s = 0.006}).swapping_share, 0.4);
}

TEST(Balance, SwapsStartWhenCoresBecomeUneven) {
  const auto get_speed = [](int core, int step) { return step < kStepCount / 2 ? 1 : get_uneven_speed(core, step); };
  EXPECT_LT(simulate_host({.get_speed = get_speed}).step_s, 0.81);
}

TEST(Balance, SwapsStopWhenCoresBecomeEven) {
  const auto get_speed = [](int core, int step) { return step < kStepCount / 10 ? get_uneven_speed(core, step) : 1; };
  EXPECT_LT(simulate_host({.get_speed = get_speed}).swapping_share, 0.4);
}

TEST(SwapPlanner, EachRankVisitsAllCoresOfItsNumaNodeAndNoOther) {
  for (const int size : {2, 3, 4, 7, 8}) {
    SwapPlanner planner(true, false);
    std::vector<RankPlacement> ranks = create_placements(2 * size);
    for (RankPlacement& rank : ranks) rank.numa_node = rank.core % 2;
    std::vector<std::set<int>> visited_cores(ranks.size());
    for (int round = 0; round < 2 * size; ++round) {
      for (const CoreSwap& swap : planner.plan_swaps(ranks)) apply_swap(swap, ranks);
      for (const RankPlacement& rank : ranks) {
        EXPECT_EQ(rank.core % 2, rank.numa_node);
        visited_cores[rank.local_index].insert(rank.core);
      }
    }
    EXPECT_THAT(visited_cores, testing::Each(testing::SizeIs(size)));
  }
}

TEST(SwapPlanner, RanksThatShareACoreStay) {
  EXPECT_THAT(SwapPlanner(true, true).plan_swaps({{0, 4, 0, true}, {1, 4, 0, true}, {2, 5, 0, true}}), IsEmpty());
}

TEST(SwapPlanner, WaitingRanksDoNotSwapWithEachOther) {
  EXPECT_THAT(SwapPlanner(true, true).plan_swaps({{0, 0, 0, false}, {1, 1, 0, false}}), IsEmpty());
}

}  // namespace
}  // namespace libra
