// Hosts that return with the vote record of an earlier epoch.
#include "simulation/framework/seeds.h"
#include "simulation/job/vote_records.h"
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

class VoteRecordScenario : public Scenario {
 protected:
  membership::Vote read_vote(int host) { return decode_vote(cluster_->get_disk(host).read()); }

  void wait_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(cluster_->scheduler.run_until(condition, 5min));
  }

  void cut_power_and_restore(int host, const Bytes& record) {
    cluster_->cut_power(host);
    cluster_->get_disk(host).restore(record);
  }

  // Host 2 is cut off in epoch 1 for 50 s, and the others restart. Hosts 0 and 1 then lose power and their new records.
  Cluster& roll_back_two_hosts() {
    Cluster& cluster = start_job({.node_count = 3, .spare_count = 2, .rendezvous_count = 2, .work_time = 90s});
    const Bytes records[] = {cluster.get_disk(0).read(), cluster.get_disk(1).read()};
    cluster.isolate_hosts({2}, 50s);
    cluster.scheduler.run_for(20s);
    for (const int host : {0, 1}) cut_power_and_restore(host, records[host]);
    cluster.cut_power(4);
    return cluster;
  }
};

TEST_F(VoteRecordScenario, HostsThatLosePowerBeforeTheFirstRecordOfAnEpochStillVote) {
  Cluster& cluster = start_job({.node_count = 3});
  cluster.crash_rank(0);
  std::map<int, Bytes> records;  // the last ones of epoch 1
  cluster.on_persist = [&](const SimulatedAgent& agent) {
    if (read_vote(agent.host).voter.epoch == 1) records[agent.host] = cluster.get_disk(agent.host).read();
  };
  wait_until([&] { return read_vote(1).voter.epoch == 2 && read_vote(2).voter.epoch == 2; });
  cluster.on_persist = nullptr;
  for (const int host : {1, 2}) {
    cut_power_and_restore(host, records[host]);
    cluster.start_agent(host, host);
  }
  expect_success(3);
}

// Some member keeps its power. The others lose it around one write of a vote record, and return with their disks.
void cut_power_during_ballot(std::uint64_t seed) {
  Scheduler random(seed);
  Cluster cluster({.node_count = random.draw_integer(2, 6),
                   .spare_count = random.draw_integer(0, 1),
                   .rendezvous_count = 2,
                   .work_time = 60s},
                  seed);
  cluster.start_job();
  cluster.scheduler.run_for(2s);
  const int slot_count = cluster.get_slot_count();
  const auto reboot_host = [&](int host) {
    if (!cluster.get_agent(host).is_alive()) return;
    cluster.cut_power(host);
    cluster.scheduler.schedule(random.draw_duration(1s, 30s), [&cluster, host] { cluster.start_agent(host, host); });
  };
  const int survivor = random.draw_integer(0, cluster.config.node_count - 1);
  int remaining_write_count = random.draw_integer(1, 3 * slot_count);
  cluster.on_persist = [&](const SimulatedAgent&) {
    if (--remaining_write_count != 0) return;
    for (int host = 0; host < slot_count; ++host) {
      if (host != survivor && random.draw_chance(0.7))
        cluster.scheduler.schedule(random.draw_duration(0ms, 5ms), [&, host] { reboot_host(host); });
    }
  };
  random.draw_chance(0.5) ? cluster.crash_rank(0) : reboot_host((survivor + 1) % cluster.config.node_count);
  cluster.run_to_end();
  const JobOutcome outcome = cluster.get_agent(survivor).outcome.value();
  require(outcome.exit_status == 0, "the job ends although all hosts have returned: " + outcome.text);
}

TEST(SeededBallots, AJobContinuesIfAllHostsReturnFromAPowerLossDuringABallot) {
  run_seeds(300, cut_power_during_ballot);
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST(SeededBallots, DISABLED_AJobContinuesIfARerunLosesPowerBeforeItsFirstVote) { cut_power_during_ballot(1446); }

TEST_F(VoteRecordScenario, AHostThatReturnsWithALaterRecordPreventsASecondPlan) {
  Cluster& cluster = roll_back_two_hosts();
  cluster.cut_power(3);
  for (const int host : {0, 3}) cluster.start_agent(host, host);
  cluster.scheduler.run_for(60s);
  cluster.start_agent(1, 1);
  cluster.run_to_end();
  expect_outcome(2, 1, "only 1 of 5 agents can vote");
}

TEST_F(VoteRecordScenario, HostsThatHaveHeardOfALaterEpochDoNotVote) {
  Cluster& cluster = roll_back_two_hosts();
  for (const int host : {0, 1}) cluster.start_agent(host, host);
  cluster.scheduler.run_for(5s);
  cluster.cut_power(3);
  cluster.run_to_end();
  expect_outcome(2, 1, "--restart-timeout");
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(VoteRecordScenario, DISABLED_HostsWithRolledBackDevicesDoNotRepeatAnEpoch) {
  Cluster& cluster = roll_back_two_hosts();
  cluster.cut_power(3);
  for (const int host : {0, 1}) cluster.start_agent(host, host);
  cluster.run_to_end();
}

// Host 3 accepts the plan for epoch 2 and hears nothing more. Its vote arrives after those of the rolled-back hosts.
TEST_F(VoteRecordScenario, ABallotWaitsForAMemberThatHasAcceptedTheFirstPlan) {
  Cluster& cluster = start_job({.spare_count = 1, .rendezvous_count = 2, .is_exit_provable = true, .work_time = 200s});
  const Bytes records[] = {cluster.get_disk(0).read(), cluster.get_disk(1).read()};
  cluster.isolate_hosts({2}, 30s);
  wait_until([&] { return read_vote(3).accepted_plan.has_value(); });
  const std::uint64_t plan_id = read_vote(3).accepted_plan->plan_id;
  cluster.cut_between({0, 1, 4}, {3}, 30s);
  wait_until([&] { return read_vote(0).voter.epoch == 2 && read_vote(1).voter.epoch == 2; });
  cluster.scheduler.run_for(100ms);
  cluster.cut_power(4);
  for (const int host : {0, 1}) cut_power_and_restore(host, records[host]);
  cluster.scheduler.run_for(40s);
  for (const int host : {0, 1}) cluster.start_agent(host, host);
  wait_until([&] { return read_vote(2).promised_ballot != membership::Ballot(); });
  cluster.get_agent(3).pause(300ms);
  wait_until([&] { return read_vote(2).accepted_plan.has_value(); });
  EXPECT_EQ(read_vote(2).accepted_plan->plan_id, plan_id);
}

}  // namespace
}  // namespace libra::simulation
