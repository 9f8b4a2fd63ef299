// Which host replaces a lost one if their processors differ.
#include "simulation/membership/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::ElementsAre;

constexpr int kNodeCount = 4;

class ProcessorScenario : public Scenario {
 protected:
  // `instruction_sets` has the bits of each node, and then of each spare. Returns the hosts of the second attempt.
  std::vector<int> lose_node(int lost_host, const std::vector<std::uint64_t>& instruction_sets, bool has_image = true,
                             bool may_use_survivors = true) {
    Cluster& cluster = create_cluster({.node_count = kNodeCount,
                                       .spare_count = static_cast<int>(instruction_sets.size()) - kNodeCount,
                                       .should_restart_on_survivors = may_use_survivors});
    for (int host = 0; host < cluster.get_slot_count(); ++host) {
      JobOptions options = cluster.create_options(host, host);
      options.fingerprint.instruction_sets = instruction_sets[host];
      cluster.start_agent(host, options);
    }
    cluster.scheduler.run_for(10s);
    CheckpointSummary checkpoint{1, 1};
    if (has_image) checkpoint.image_nodes = cluster.get_agent(0).options.placement;
    cluster.get_agent(0).post_event([=](Membership& membership) { membership.report_checkpoint(checkpoint); });
    cluster.scheduler.run_for(3s);
    cluster.cut_power(lost_host);
    expect_success(2);
    std::vector<int> hosts;
    for (const Member& node : cluster.get_agent(0).attempts.back().roster.nodes)
      hosts.push_back(parse_host(node.address));
    return hosts;
  }
};

TEST_F(ProcessorScenario, ASpareThatCannotRestoreTheImageIsPassedOver) {
  EXPECT_THAT(lose_node(2, {3, 3, 3, 3, 1, 7}), ElementsAre(0, 1, 5, 3));
}

TEST_F(ProcessorScenario, TheSurvivorsRunTheNodeIfNoSpareCanRestoreIt) {
  EXPECT_THAT(lose_node(2, {3, 3, 3, 3, 1}), ElementsAre(0, 1, 3));
}

TEST_F(ProcessorScenario, OnlyTheProcessorOfTheLostNodeCounts) {
  EXPECT_THAT(lose_node(2, {3, 3, 1, 3, 1}), ElementsAre(0, 1, 4, 3));
}

TEST_F(ProcessorScenario, AProgramsOwnCheckpointSuitsAnySpare) {
  EXPECT_THAT(lose_node(2, {3, 3, 3, 3, 1}, false), ElementsAre(0, 1, 4, 3));
}

TEST_F(ProcessorScenario, AnUnsuitableSpareIsTriedIfNothingElseRemains) {
  EXPECT_THAT(lose_node(2, {3, 3, 3, 3, 1}, true, false), ElementsAre(0, 1, 4, 3));
}

}  // namespace
}  // namespace libra::simulation
