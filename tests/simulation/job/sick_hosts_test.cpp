// Jobs whose checkpoints must follow the ranks away from hosts that fail again and again.
#include "simulation/membership/sick_hosts.h"

#include "simulation/framework/seeds.h"
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

TEST(SeededSickJobs, FinishWithoutLosingACheckpoint) {
  run_seeds(100, [](std::uint64_t seed) {
    Scheduler random(seed);
    const int sick_count = random.draw_integer(1, 2);
    JobConfig config{.cluster = {.node_count = random.draw_integer(2 * sick_count + 1, 8),
                                 .spare_count = random.draw_integer(0, 3),
                                 .ranks_per_node = 2,
                                 .rendezvous_count = 3,
                                 .is_exit_provable = random.draw_chance(0.5),
                                 .should_restart_on_survivors = true,
                                 .work_time = 0s},
                     .is_disk_shared = random.draw_chance(0.15),
                     .save_count = random.draw_chance(0.2) ? 25 : 4};
    SimulatedJob job(config, seed);
    job.cluster.scheduler.run_until([&] { return job.model.get_confirmed_step() > 0; }, 1min);
    SickHosts hosts(job.cluster, [&](int host) {
      job.cut_power(host);
      job.schedule_rerun(host, host, random.draw_duration(1s, 14s));
    });
    hosts.draw_hosts(sick_count, {HostDefect::kCrashes, HostDefect::kReboots, HostDefect::kCutLink},
                     config.save_interval * 3 / 4);
    require(job.run_agents(), "the job gives up");
  });
}

// Without redundancy, only the crashing host can serve the checkpoint.
TEST_F(JobScenario, ACrashingHostIsRecalledForItsFiles) {
  SimulatedJob& job = start_job({.cluster = {.spare_count = 1}, .redundancy = 0});
  for (const int start_count : {2, 3}) {
    job.crash_rank(2);
    wait_for_start_count(start_count);
  }
  expect_success({0, 1, 1});
  EXPECT_THAT(list_node_hosts(0), testing::ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace libra::simulation
