// Which hosts a job keeps if some fail again and again, and what counts against --max-restarts.
#include "simulation/membership/sick_hosts.h"

#include "simulation/framework/seeds.h"
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A job that can end only in an attempt without a sick node.
class SickJob : public Workload {
 public:
  explicit SickJob(Cluster& cluster)
      : hosts(cluster, [&cluster](int host) {
          cluster.cut_power(host);
          cluster.scheduler.schedule(cluster.scheduler.draw_duration(1s, 14s),
                                     [&cluster, host] { cluster.start_agent(host, host); });
        }) {
    cluster.workload = this;
  }

  bool has_finished(const SimulatedAgent& agent) const override {
    return hosts.is_healthy(agent.attempts.back().roster);
  }

  SickHosts hosts;
};

class SickHostScenario : public Scenario {
 protected:
  void start_sick_job(ClusterConfig config, const std::map<int, SickHost>& hosts) {
    config.work_time = 200s;
    job_.emplace(start_job(config));
    for (const auto& [host, sick_host] : hosts) job_->hosts.add_host(host, sick_host);
  }

  const Roster& get_last_roster() {
    const auto get_epoch = [](const SimulatedAgent& agent) {
      return agent.attempts.empty() ? 0 : agent.attempts.back().roster.epoch;
    };
    return std::ranges::max_element(cluster_->agents, {}, get_epoch)->attempts.back().roster;
  }

  std::vector<int> list_node_hosts() {
    std::vector<int> hosts;
    for (const Member& node : get_last_roster().nodes) hosts.push_back(parse_host(node.address));
    return hosts;
  }

  void crash_rank_and_wait(int rank) {
    const Roster& roster = get_last_roster();
    const int host = parse_host(roster.nodes[roster.placement.get_node_index(rank)].address);
    cluster_->get_agent(host).post_event([rank](Membership& membership) {
      membership.report_cause({StopKind::kFailure, 139, "crash", {rank}});
      membership.report_failed_ranks({rank});
    });
    cluster_->scheduler.run_for(3s);
  }

  void confirm_step(std::int64_t step) {
    const CheckpointSummary checkpoint{static_cast<std::uint64_t>(step), step};
    cluster_->get_agent(list_node_hosts().back()).post_event([=](Membership& membership) {
      membership.report_checkpoint(checkpoint);
    });
    cluster_->scheduler.run_for(3s);
  }

  std::optional<SickJob> job_;
};

TEST_F(SickHostScenario, ASpareReplacesAHostAtItsSecondCrash) {
  start_sick_job({.spare_count = 1}, {{2, {}}});
  expect_success(3);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 4, 3));
  EXPECT_THAT(get_last_roster().restart_text,
              HasSubstr("node 2 leaves host2 after 2 failures, and continues on host4"));
}

TEST_F(SickHostScenario, TheSurvivorsReplaceAHostAtItsSecondCrash) {
  start_sick_job({.should_restart_on_survivors = true}, {{2, {}}});
  expect_success(3);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3));
}

TEST_F(SickHostScenario, TheLastRetryTriesASecondSpareIfTheFirstCrashesTheSameRank) {
  start_sick_job({.spare_count = 2}, {{2, {}}, {4, {}}});
  expect_success(4);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 5, 3));
}

TEST_F(SickHostScenario, TheLastRetryTriesTheSurvivorsIfTheOnlySpareCrashesTheSameRank) {
  start_sick_job({.spare_count = 1, .should_restart_on_survivors = true}, {{2, {}}, {4, {}}});
  expect_success(4);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3));
}

TEST_F(SickHostScenario, ARankThatMovesToAnotherCrashingHostDoesNotClearBoth) {
  start_sick_job({.node_count = 5, .should_restart_on_survivors = true}, {{1, {.delay = 2s}}});
  cluster_->scheduler.run_for(1s);
  job_->hosts.add_host(0, {});
  cluster_->run_to_end();
  expect_outcome(2, 0, "");
  EXPECT_THAT(list_node_hosts(), ElementsAre(2, 3, 4));
}

TEST_F(SickHostScenario, TheCrashesOfFourHostsDoNotUseUpTheRestarts) {
  start_sick_job({.node_count = 9, .spare_count = 4},
                 {{1, {.delay = 1s}}, {3, {.delay = 2s}}, {5, {.delay = 3s}}, {7, {.delay = 4s}}});
  expect_success(8);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 9, 2, 10, 4, 11, 6, 12, 8));
}

TEST_F(SickHostScenario, ACrashThatFollowsItsRankCountsAgainstTheLimit) {
  for (const int spare_count : {0, 1, 5}) {
    for (const int max_restarts : {1, 2, 3, 6}) {
      start_sick_job({.spare_count = spare_count, .max_restarts = max_restarts, .should_restart_on_survivors = true},
                     {});
      for (int count = 0; count <= max_restarts; ++count) crash_rank_and_wait(17);
      cluster_->run_to_end(1s);
      expect_outcome(0, 139, format_text("--max-restarts {} reached", max_restarts));
      EXPECT_EQ(cluster_->count_attempts(), max_restarts + 1);
    }
  }
}

TEST_F(SickHostScenario, ImagesOfAStalledJobAreNoProgress) {
  start_sick_job({}, {});
  for (std::int64_t step = 1; step <= 4; ++step) {
    const CheckpointSummary image{static_cast<std::uint64_t>(step), step, 0, get_last_roster().placement};
    cluster_->get_agent(0).post_event([=](Membership& membership) { membership.report_checkpoint(image); });
    report_cause(0, {.text = "stall", .failed_ranks = {17}, .failure_kind = FailureKind::kNoProgress});
    cluster_->scheduler.run_for(3s);
  }
  expect_outcome(0, 1, "--max-restarts 3 reached");
}

TEST_F(SickHostScenario, AHostGetsItsRanksBackIfTheCrashFollowsThem) {
  start_sick_job({.should_restart_on_survivors = true}, {});
  for (int count = 0; count < 2; ++count) crash_rank_and_wait(17);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3));
  crash_rank_and_wait(17);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 2, 3));
}

TEST_F(SickHostScenario, CrashesWithProgressBetweenThemCostASpareButNoSurvivor) {
  for (const int spare_count : {0, 1}) {
    start_sick_job({.spare_count = spare_count, .should_restart_on_survivors = true}, {});
    for (const int step : {1, 2}) {
      confirm_step(step);
      crash_rank_and_wait(17);
    }
    EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, spare_count == 0 ? 2 : 4, 3));
  }
}

TEST_F(SickHostScenario, ACrashingHostStaysIfTheOthersLackTheMemory) {
  start_sick_job({.max_ranks_per_host = kRanksPerNode, .should_restart_on_survivors = true}, {});
  for (int count = 0; count < 3; ++count) crash_rank_and_wait(17);
  expect_success(4);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 2, 3));
}

TEST_F(SickHostScenario, ARerunOnAnotherMachineHasNoFaults) {
  start_sick_job({.spare_count = 1}, {});
  for (const int host : {2, 5}) {
    cluster_->cut_power(host);
    cluster_->start_agent(host == 2 ? 5 : 6, 2);
    cluster_->scheduler.run_for(30s);
  }
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 6, 3));
}

TEST_F(SickHostScenario, OneSpareDoesNotAddARestartToTwoCutLinks) {
  for (const int spare_count : {0, 1}) {
    start_sick_job({.node_count = 6, .spare_count = spare_count, .should_restart_on_survivors = true},
                   {{1, {HostDefect::kCutLink, {}, 2}}, {4, {HostDefect::kCutLink, {}, 5}}});
    expect_success(3);
    EXPECT_EQ(list_node_hosts().size(), 4 + spare_count);
  }
}

TEST_F(SickHostScenario, TwoBlackHolesCostNoHealthyHost) {
  start_sick_job({.node_count = 6, .should_restart_on_survivors = true},
                 {{2, {HostDefect::kBlackHole}}, {4, {HostDefect::kBlackHole}}});
  expect_success(2);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3, 5));
}

TEST_F(SickHostScenario, AReturnedHostGetsItsRanksBackAtTheFirstCheckpointAfter30Seconds) {
  start_sick_job({.max_restarts = 1, .should_restart_on_survivors = true}, {});
  cluster_->cut_power(2);
  cluster_->scheduler.run_for(16s);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3));
  cluster_->start_agent(2, 2);
  cluster_->scheduler.run_for(10s);
  confirm_step(1);
  cluster_->scheduler.run_for(20s);
  EXPECT_EQ(cluster_->count_attempts(), 2);
  confirm_step(2);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 2, 3));
  crash_rank_and_wait(0);
  expect_success(4);
}

TEST_F(SickHostScenario, AHostThatHasCrashedTwiceStandsByForFourTimesAsLong) {
  start_sick_job({.should_restart_on_survivors = true}, {});
  for (int count = 0; count < 2; ++count) crash_rank_and_wait(17);
  cluster_->scheduler.run_for(110s);
  confirm_step(1);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 3));
  cluster_->scheduler.run_for(10s);
  confirm_step(2);
  EXPECT_THAT(list_node_hosts(), ElementsAre(0, 1, 2, 3));
}

TEST(SeededSickHosts, AJobWithEnoughHealthyHostsSucceeds) {
  run_seeds(100, [](std::uint64_t seed) {
    Scheduler random(seed);
    const int sick_count = random.draw_integer(1, 2);
    ClusterConfig config{.node_count = random.draw_integer(2 * sick_count + 1, random.draw_chance(0.1) ? 24 : 8),
                         .spare_count = random.draw_integer(0, 3),
                         .rendezvous_count = 3,
                         .is_exit_provable = random.draw_chance(0.3),
                         .work_time = 60s,
                         .max_stop_time = random.draw_chance(0.3) ? 3s : 10ms};
    config.should_restart_on_survivors = config.spare_count < sick_count || random.draw_chance(0.7);
    Cluster cluster(config, seed);
    cluster.start_job();
    SickJob job(cluster);
    job.hosts.draw_hosts(
        sick_count, {HostDefect::kCrashes, HostDefect::kReboots, HostDefect::kBlackHole, HostDefect::kCutLink}, 8s);
    cluster.run_to_end();
    require(cluster.has_completed_attempt(), "the job gives up");
    require(cluster.count_attempts() <= 1 + 3 * sick_count, format_text("{} attempts ran", cluster.count_attempts()));
  });
}

}  // namespace
}  // namespace libra::simulation
