// Random jobs under random faults.
#include <gtest/gtest.h>

#include <iostream>

#include "simulation/framework/seeds.h"
#include "simulation/job/fault_injector.h"

namespace libra::simulation {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 600;

JobConfig draw_config(Scheduler& random) {
  JobConfig config{.cluster = {.node_count = random.draw_integer(1, random.draw_chance(0.05) ? 12 : 7),
                               .spare_count = random.draw_integer(0, 5),
                               .ranks_per_node = random.draw_integer(1, 2),
                               .is_exit_provable = random.draw_chance(0.5),
                               .can_hosts_rejoin = random.draw_chance(0.8),
                               .should_restart_on_survivors = random.draw_chance(0.7),
                               .restart_timeout = 70s,
                               .work_time = 0s,
                               .max_stop_time = random.draw_chance(0.3) ? 3s : 10ms},
                   .is_disk_shared = random.draw_chance(0.15),
                   .start_mode = random.draw_chance(0.3) ? StartMode::kResumeOrStart : StartMode::kFresh,
                   .max_storage_delay = random.draw_chance(0.3) ? 30ms : 1ms};
  config.cluster.rendezvous_count = random.draw_integer(1, std::min(config.cluster.node_count, 3));
  if (random.draw_chance(0.2)) config.cluster.max_ranks_per_host = random.draw_integer(2, 3);
  if (random.draw_chance(0.2)) config.cluster.max_sync_time = 200ms;
  if (random.draw_chance(0.3)) config.redundancy = random.draw_integer(0, 3);
  if (random.draw_chance(0.2))
    config.cluster.conditions = {
        .loss_probability = 0.02, .duplicate_probability = 0.02, .long_delay_probability = 0.02};
  return config;
}

void run_job(std::uint64_t seed, bool takes_images, Coverage& coverage) {
  Scheduler random(seed);
  JobConfig config = draw_config(random);
  config.takes_images = takes_images;
  // The model of the hosts' memory counts single ranks.
  if (takes_images) config.cluster.max_ranks_per_host = ClusterConfig().max_ranks_per_host;
  SimulatedJob job(config, seed);
  const FaultInjector injector(job, coverage);
  if (job.run_to_end()) {
    ++coverage["success"];
  } else {
    ++coverage["obstacle: " + job.get_obstacle().value_or("none")];
    if (random.draw_chance(0.5)) {
      job.resume_loss_index = random.draw_integer(1, 20 * job.config.cluster.node_count);
      ++coverage["loss during a resume"];
    }
    ++coverage[job.resume() ? "resume" : "refused resume"];
  }
  for (const SimulatedAgent& agent : job.cluster.agents) {
    for (const AttemptRecord& attempt : agent.attempts) {
      if (attempt.node_index != 0) continue;
      if (std::ssize(attempt.roster.nodes) < job.config.cluster.node_count) ++coverage["attempt on survivors"];
      if (attempt.cause && attempt.cause->incomplete_nodes) ++coverage["attempt that lacks files"];
    }
  }
}

bool has_split_node(const SimulatedAgent& agent) {
  return std::ranges::any_of(agent.attempts, [](const AttemptRecord& attempt) {
    return attempt.cause && attempt.cause->text == "the placement splits a node";
  });
}

// The survivors take single ranks before the first image, so the even placement of the resume splits its nodes.
void resume_with_split_node(std::uint64_t seed, Coverage& coverage) {
  Scheduler random(seed);
  const int node_count = random.draw_integer(4, 7);
  SimulatedJob job({.cluster = {.node_count = node_count,
                                .ranks_per_node = 2,
                                .is_exit_provable = true,
                                .should_restart_on_survivors = true,
                                .restart_timeout = 70s,
                                .work_time = 0s},
                    .max_storage_delay = random.draw_chance(0.3) ? 30ms : 1ms,
                    .takes_images = true},
                   seed);
  Scheduler& scheduler = job.cluster.scheduler;
  scheduler.run_for(500ms);
  job.kill_agent(random.draw_integer(1, node_count - 1));
  require(scheduler.run_until([&] { return job.model.get_confirmed_step() > 0; }, 5min), "the survivors save nothing");
  scheduler.run_for(100ms);
  for (int host = 0; host < node_count; ++host) {
    if (job.cluster.get_agent(host).is_alive()) job.cut_power(host);
  }
  job.run_agents();
  job.start_resume(StartMode::kResume);
  FaultInjector injector(job, coverage, false);
  const auto target_phase = Phase(random.draw_integer(0, 3));
  const bool waits_for_split = target_phase != Phase::kRepair && random.draw_chance(0.8);
  int remaining_operation_count = random.draw_integer(1, node_count * (target_phase == Phase::kVote ? 3 : 20));
  job.on_disk_operation = [&](const SimulatedAgent& agent, Phase phase) {
    const bool is_split = std::ranges::any_of(job.cluster.agents, has_split_node);
    if (phase != target_phase || (waits_for_split && !is_split) || --remaining_operation_count != 0) return;
    ++coverage[!is_split               ? "fault before the split"
               : phase == Phase::kVote ? "fault during its vote"
                                       : "fault after the split"];
    injector.inject_fault(random.draw_chance(0.5) ? agent.host : injector.draw_host());
  };
  const bool has_succeeded = job.run_agents();
  job.on_disk_operation = nullptr;
  ++coverage[has_succeeded ? "success" : job.resume() ? "resume" : "refused resume"];
  if (std::ranges::any_of(job.cluster.agents, has_split_node)) ++coverage["split node"];
}

TEST(SeededJobs, ContinueWheneverTheyCan) {
  Coverage coverage;
  run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) { run_job(seed, false, coverage); });
  for (const auto& [event, count] : coverage) std::cout << event << ": " << count << '\n';
  if (read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount) return;
  for (const char* event :
       {"success", "resume", "refused resume", "attempt on survivors", "attempt that lacks files",
        "obstacle: no majority", "obstacle: too few files", "fault during a recovery", "fault during a repair",
        "fault during a save", "fault during a vote", "loss during a resume"}) {
    EXPECT_GT(coverage[event], 0) << event;
  }
}

TEST(SeededImageJobs, ContinueWheneverTheyCan) {
  Coverage coverage;
  run_seeds(kDefaultSeedCount / 2, [&](std::uint64_t seed) { run_job(seed, true, coverage); });
  if (read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount / 2) return;
  for (const char* event : {"success", "resume", "attempt on survivors"}) EXPECT_GT(coverage[event], 0) << event;
}

TEST(SeededImageJobs, SurviveFaultsWhileAResumeSplitsANode) {
  constexpr std::uint64_t kSeedCount = 100;
  Coverage coverage;
  run_seeds(kSeedCount, [&](std::uint64_t seed) { resume_with_split_node(seed, coverage); });
  if (read_setting("LIBRA_SIMULATION_SEED_COUNT", kSeedCount) < kSeedCount) return;
  for (const char* event :
       {"success", "resume", "split node", "fault before the split", "fault during its vote", "fault after the split"})
    EXPECT_GT(coverage[event], 0) << event;
}

}  // namespace
}  // namespace libra::simulation
