#include <gmock/gmock.h>

#include <cmath>

#include "base/format.h"
#include "simulation/slow_hosts/simulated_cluster.h"

namespace libra {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Key;
using testing::Lt;
using testing::Pair;

constexpr double kFaultTimeS = 100;
constexpr double kLongRunS = 3000;

using Model = std::function<double(int index, double time_s)>;

Model create_slow_hosts(const std::set<int>& hosts, double speed = 0.5) {
  return [=](int host, double time_s) { return hosts.contains(host) && time_s >= kFaultTimeS ? speed : 1; };
}

SimulatedCluster run_cluster(const ClusterModel& model, double end_time_s) {
  SimulatedCluster cluster(model);
  cluster.run_until(end_time_s);
  return cluster;
}

TEST(SlowHosts, AHostAtHalfSpeedIsLeftWithin120Seconds) {
  for (const int node_count : {2, 6, 32, 1024}) {
    for (const double step_s : {0.01, 1.0, 8.0}) {
      SCOPED_TRACE(format_text("{} nodes, step {} s", node_count, step_s));
      if (node_count > 32 && step_s < 1) continue;
      const SimulatedCluster cluster = run_cluster({.node_count = node_count,
                                                    .get_speed = create_slow_hosts({1}),
                                                    .get_work_s = [=](int, double) { return step_s; },
                                                    .pause_s = 14},
                                                   300);
      EXPECT_THAT(cluster.move_request_times_s, ElementsAre(AllOf(Gt(kFaultTimeS), Lt(kFaultTimeS + 60))));
      EXPECT_THAT(cluster.naming_times_s, ElementsAre(Pair(1, AllOf(Gt(kFaultTimeS), Lt(kFaultTimeS + 60)))));
      EXPECT_GE(cluster.hosts[1], node_count);
      EXPECT_LE(cluster.max_round_size, 21);
    }
  }
}

TEST(SlowHosts, WithoutASpareAHostAtHalfSpeedIsNamedWithin60Seconds) {
  for (const double imbalance : {1.0, 1.5}) {
    const auto get_work_s = [=](int node_index, double) { return node_index == 9 ? imbalance : 1; };
    const SimulatedCluster cluster =
        run_cluster({.spare_count = 0, .get_speed = create_slow_hosts({5}), .get_work_s = get_work_s}, kLongRunS);
    EXPECT_THAT(cluster.naming_times_s, ElementsAre(Pair(5, AllOf(Gt(kFaultTimeS), Lt(kFaultTimeS + 60)))));
    EXPECT_LT(cluster.round_count, kLongRunS / 15);
  }
}

TEST(SlowHosts, ModeratelySlowHostsDoNotUseUpTheWarnings) {
  const auto get_speed = [](int host, double time_s) {
    if (time_s >= 1000) return host == 0 ? 0.5 : 1;
    return (host - 1) / 2 == static_cast<int>(time_s / 70) ? 0.66 : 1;
  };
  const SimulatedCluster cluster = run_cluster({.spare_count = 0, .get_speed = get_speed}, 1060);
  EXPECT_THAT(cluster.naming_times_s.size(), AllOf(Gt(4), Lt(12)));
  EXPECT_TRUE(cluster.naming_times_s.contains(0));
}

TEST(SlowHosts, RanksThatShareACoreAddUpToItsLoad) {
  constexpr int kRankCount = 8;
  for (const auto& [core_count, expected_percent] : {std::pair{1, 100}, {2, 50}, {kRankCount, 12}}) {
    ProgressMeter meter(0, 0, kRankCount, core_count);
    for (std::uint64_t index = 1; index <= 12 * kRankCount; ++index) {
      std::vector<RankSample> samples(kRankCount, {index, index, true});
      samples[index % kRankCount].is_waiting = false;
      meter.record_samples(samples, std::chrono::milliseconds(100));
    }
    EXPECT_THAT(meter.create_summary({}).recent_loads.node_counts, ElementsAre(Pair(expected_percent, 1)));
  }
}

TEST(SlowHosts, ARoundWaitsForTheLateAnswerOfASlowHost) {
  const ClusterModel model{.get_speed = create_slow_hosts({3}), .slow_answer_delay_s = 5};
  EXPECT_THAT(run_cluster(model, 300).move_request_times_s, ElementsAre(Lt(kFaultTimeS + 60)));
}

TEST(SlowHosts, AHostThatIsSlowFromTheStartIsLeft) {
  const auto get_speed = [](int host, double) { return host == 0 ? 0.5 : 1; };
  EXPECT_THAT(run_cluster({.get_speed = get_speed}, 300).move_request_times_s, ElementsAre(Lt(60)));
}

TEST(SlowHosts, SeveralHostsAreLeftInOnePause) {
  const SimulatedCluster cluster = run_cluster({.get_speed = create_slow_hosts({3, 4, 20})}, 500);
  EXPECT_EQ(cluster.move_request_times_s.size(), 1);
  EXPECT_THAT(cluster.hosts, testing::Each(testing::Not(testing::AnyOf(3, 4, 20))));
}

TEST(SlowHosts, TheNodeGetsTheOnlyFastSpare) {
  EXPECT_EQ(run_cluster({.get_speed = create_slow_hosts({3, 32, 33, 35})}, 500).hosts[3], 34);
}

TEST(SlowHosts, AVacatedHostIsUsedAgainOnceItIsFast) {
  const auto get_speed = [](int host, double time_s) { return host == (time_s < 200 ? 3 : 4) ? 0.5 : 1; };
  EXPECT_EQ(run_cluster({.spare_count = 1, .get_speed = get_speed}, 400).hosts[4], 3);
}

TEST(SlowHosts, NothingMovesForTheProgramsOwnImbalance) {
  const Model fixed = [](int node_index, double) { return node_index == 3 ? 3 : 1; };
  const Model drifting = [](int node_index, double time_s) {
    return 1 + 2 * std::exp(-std::pow(node_index - time_s / 100, 2));
  };
  const Model faster_spares = [](int host, double) { return host >= 32 ? 1.5 : 1; };
  for (const Model& get_work_s : {fixed, drifting}) {
    const SimulatedCluster cluster = run_cluster({.get_speed = faster_spares, .get_work_s = get_work_s}, kLongRunS);
    EXPECT_THAT(cluster.move_request_times_s, IsEmpty());
    EXPECT_THAT(cluster.naming_times_s, IsEmpty());
  }
}

TEST(SlowHosts, NothingMovesWhenAllNodesSlowDownTogether) {
  const auto get_work_s = [](int node_index, double) { return node_index == 3 ? 1.5 : 1; };
  for (const bool are_spares_slow : {false, true}) {
    const auto get_speed = [=](int host, double time_s) {
      return (host < 32 || are_spares_slow) && time_s > kFaultTimeS ? 0.3 : 1;
    };
    const SimulatedCluster cluster = run_cluster({.get_speed = get_speed, .get_work_s = get_work_s}, kLongRunS);
    EXPECT_THAT(cluster.move_request_times_s, IsEmpty());
    EXPECT_THAT(cluster.naming_times_s, IsEmpty());
  }
}

TEST(SlowHosts, NothingMovesWhenNoSpareIsFaster) {
  const SimulatedCluster cluster = run_cluster({.get_speed = create_slow_hosts({3, 32, 33, 34, 35})}, kLongRunS);
  EXPECT_THAT(cluster.move_request_times_s, IsEmpty());
  EXPECT_THAT(cluster.naming_times_s, ElementsAre(Key(3)));
}

TEST(SlowHosts, NothingMovesOffASlowHostThatTheJobDoesNotWaitFor) {
  const auto get_work_s = [](int node_index, double) { return node_index == 9 ? 3 : 1; };
  const ClusterModel model{.get_speed = create_slow_hosts({3}), .get_work_s = get_work_s};
  EXPECT_THAT(run_cluster(model, kLongRunS).move_request_times_s, IsEmpty());
}

TEST(SlowHosts, NothingMovesForAShortSlowdown) {
  const auto get_speed = [](int host, double time_s) { return host == 3 && std::fmod(time_s, 200) > 195 ? 0.4 : 1; };
  EXPECT_THAT(run_cluster({.get_speed = get_speed}, kLongRunS).move_request_times_s, IsEmpty());
}

TEST(SlowHosts, AgentsOnTheSameProcessorsAreNeverSlow) {
  const SimulatedCluster cluster =
      run_cluster({.get_speed = create_slow_hosts({3}), .do_hosts_share_hardware = true}, 500);
  EXPECT_THAT(cluster.naming_times_s, IsEmpty());
  EXPECT_EQ(cluster.spare_measurement_count, 0);
}

TEST(SlowHosts, AnEvenJobMeasuresNothing) { EXPECT_EQ(run_cluster({}, 500).round_count, 0); }

TEST(SlowHosts, RefusedMovesAreRepeatedAtGrowingIntervals) {
  const ClusterModel model{.get_speed = create_slow_hosts({3}), .are_moves_refused = true};
  EXPECT_THAT(run_cluster(model, kLongRunS).move_request_times_s.size(), AllOf(Gt(3), Lt(9)));
}

TEST(SlowHosts, ANodeThatSlowsEveryHostMovesAtGrowingIntervals) {
  const SimulatedCluster cluster =
      run_cluster({.get_speed_factor = [](int node_index) { return node_index == 3 ? 0.5 : 1; }}, kLongRunS);
  EXPECT_THAT(cluster.move_request_times_s.size(), AllOf(Gt(1), Lt(7)));
}

TEST(SlowHosts, ASpareThatIsSlowOnlyUnderItsNodeIsLeftAtOnce) {
  const auto get_speed = [](int host, double time_s) { return host == 3 || (host == 32 && time_s > 30) ? 0.5 : 1; };
  const auto get_other_speed = [&](int host, double time_s) {
    return host == 33 && time_s < 30 ? 0.5 : get_speed(host, time_s);
  };
  const SimulatedCluster cluster = run_cluster({.spare_count = 2, .get_speed = get_other_speed}, 500);
  EXPECT_THAT(cluster.move_request_times_s, ElementsAre(Lt(30), Lt(90)));
  EXPECT_EQ(cluster.hosts[3], 33);
}

TEST(SlowHosts, TheLongPauseOfAVerySlowHostDoesNotDelayTheNextMove) {
  const auto get_speed = [](int host, double time_s) { return host == 3 ? 0.1 : host == 4 && time_s > 200 ? 0.5 : 1; };
  EXPECT_THAT(run_cluster({.get_speed = get_speed, .pause_s = 40}, 500).move_request_times_s,
              ElementsAre(Lt(60), AllOf(Gt(200), Lt(260))));
}

TEST(SlowHosts, ALongPauseDelaysFurtherMoves) {
  const auto get_speed = [](int host, double time_s) { return host == static_cast<int>(time_s / 90) % 32 ? 0.6 : 1; };
  EXPECT_EQ(run_cluster({.get_speed = get_speed, .pause_s = 80}, 2000).move_request_times_s.size(), 1);
  EXPECT_GT(run_cluster({.get_speed = get_speed, .pause_s = 2}, 2000).move_request_times_s.size(), 15);
}

}  // namespace
}  // namespace libra
