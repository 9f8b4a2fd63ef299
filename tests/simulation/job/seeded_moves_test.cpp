// Random moves, with faults at random moments of them.
#include <gtest/gtest.h>

#include <iostream>
#include <regex>

#include "simulation/framework/seeds.h"
#include "simulation/job/move_driver.h"

namespace libra::simulation {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 300;

JobConfig draw_config(Scheduler& random) {
  JobConfig config{.cluster = {.node_count = random.draw_integer(1, 7),
                               .spare_count = random.draw_integer(0, 5),
                               .ranks_per_node = random.draw_integer(1, 2),
                               .is_exit_provable = random.draw_chance(0.5),
                               .can_hosts_rejoin = random.draw_chance(0.8),
                               .should_restart_on_survivors = random.draw_chance(0.8),
                               .restart_timeout = 70s,
                               .work_time = 0s,
                               .max_stop_time = random.draw_chance(0.2) ? 1s : 10ms},
                   .is_disk_shared = random.draw_chance(0.15),
                   .takes_images = random.draw_chance(0.7)};
  config.cluster.rendezvous_count = random.draw_integer(1, std::min(config.cluster.node_count, 3));
  if (random.draw_chance(0.3)) config.redundancy = random.draw_integer(0, 3);
  return config;
}

int count_restarts(const SimulatedJob& job) {
  int count = 0;
  for (const SimulatedAgent& agent : job.cluster.agents) {
    if (!agent.attempts.empty()) count = std::max(count, agent.attempts.back().roster.get_restart_count());
  }
  return count;
}

// P4: the text of the restart names each host that has had to be replaced.
void check_failed_moves_name_lost_nodes(const SimulatedJob& job) {
  for (const SimulatedAgent& agent : job.cluster.agents) {
    for (std::size_t index = 1; index < agent.attempts.size(); ++index) {
      const Roster& previous = agent.attempts[index - 1].roster;
      const Roster& roster = agent.attempts[index].roster;
      const std::size_t end = roster.restart_text.find("the move has failed");
      if (end == std::string::npos || roster.epoch != previous.epoch + 1) continue;
      const std::string report = roster.restart_text.substr(roster.restart_text.find('\n'));
      for (const Member& node : previous.nodes) {
        const bool is_named = std::regex_search(report, std::regex(node.host_name + "\\b"));
        require(is_named || std::ranges::count(roster.nodes, node) > 0,
                format_text("{} is replaced without being named: {}", node.host_name, roster.restart_text));
      }
    }
  }
}

void expect_coverage(const Coverage& coverage, std::initializer_list<const char*> events) {
  for (const auto& [event, count] : coverage) std::cout << event << ": " << count << '\n';
  if (read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount) return;
  for (const char* event : events) EXPECT_TRUE(coverage.contains(event)) << event;
}

// The drained hosts take their disks with them, whatever the redundancy.
TEST(SeededMoves, NeedNoRestartAndKeepTheCheckpoint) {
  Coverage coverage;
  run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) {
    Scheduler random(seed);
    SimulatedJob job(draw_config(random), seed);
    const MoveDriver driver(job, coverage, 4, [](const std::vector<int>&, Duration) {});
    require(job.run_agents(), "the job fails without a fault");
    require(count_restarts(job) == 0, "the job restarts without a fault");
    require(std::ranges::is_sorted(job.model.get_start_steps()), "a move loses the checkpoint");
  });
  expect_coverage(coverage, {"move", "move to survivors", "omitted files", "incomplete checkpoint",
                             "removal of a needed disk", "refusal", "reversal: a restorer has refused"});
}

// The faults come during the transfer, the end of the ranks, the vote, the recovery, and the first save.
TEST(SeededMoves, KeepEveryPromiseUnderFaults) {
  Coverage coverage;
  run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) {
    Scheduler random(seed);
    SimulatedJob job(draw_config(random), seed);
    FaultInjector injector(job, coverage, random.draw_chance(0.3));
    const auto schedule_fault = [&](const std::vector<int>& hosts, Duration transfer_time) {
      if (random.draw_chance(0.3)) return;
      const int host = random.draw_chance(0.5) ? hosts[random.draw_integer(0, static_cast<int>(hosts.size()) - 1)]
                                               : injector.draw_host();
      const std::array<Duration, 4> spans{2ms, 30ms, 100ms, 3s};
      const Duration delay = random.draw_duration(std::max<Duration>(transfer_time - 2ms, 0s),
                                                  transfer_time + spans.at(random.draw_integer(0, 3)));
      job.cluster.scheduler.schedule(delay, [&, host] { injector.inject_fault(host); });
    };
    const MoveDriver driver(job, coverage, 3, schedule_fault);
    const bool has_succeeded = job.run_to_end();
    check_failed_moves_name_lost_nodes(job);
    if (has_succeeded) {
      ++coverage[count_restarts(job) > 0 ? "success after a restart" : "success"];
    } else {
      ++coverage["obstacle: " + job.get_obstacle().value_or("none")];
      ++coverage[job.resume() ? "resume" : "refused resume"];
    }
  });
  expect_coverage(
      coverage, {"move", "success", "success after a restart", "resume", "reversal: a new host has stopped answering"});
}

}  // namespace
}  // namespace libra::simulation
