// All ranks of a job with dense nodes crash at once, as after a global sum of a trapped NaN.
#include <numeric>

#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

using MassCrashScenario = Scenario;

TEST_F(MassCrashScenario, JobRestartsOnTheSameHosts) {
  const ClusterConfig config{.node_count = 128, .spare_count = 2, .ranks_per_node = 128, .work_time = 10s};
  Cluster& cluster = start_job(config);
  for (int host = 0; host < config.node_count; ++host) {
    std::vector<int> ranks(config.ranks_per_node);
    std::iota(ranks.begin(), ranks.end(), host * config.ranks_per_node);
    cluster.get_agent(host).post_event([ranks](Membership& membership) {
      membership.report_cause({StopKind::kFailure, 136, "crash", {ranks.front()}});
      membership.report_failed_ranks(ranks);
    });
  }
  expect_success(2);
  const std::vector<AttemptRecord>& attempts = cluster.get_agent(0).attempts;
  EXPECT_EQ(attempts.back().roster.nodes, attempts.front().roster.nodes);
  EXPECT_THAT(attempts.back().roster.restart_text, testing::HasSubstr("-16383 failed before the job had stopped"));
}

}  // namespace
}  // namespace libra::simulation
