// Moves with a fault at a chosen moment.
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

using testing::HasSubstr;

class MoveScenario : public JobScenario {
 protected:
  // Freezes the ranks and reports the move of the node with `node_index`. No checkpoint file is copied.
  void commit_move(int node_index, bool is_drain) {
    job_->on_moved_rank_start = [](const SimulatedNode&) {};
    SimulatedNode& leader = *job_->find_node(job_->cluster.get_agent(0));
    const Roster roster = leader.get_record().roster;
    leader.get_agent().post_event([&](Membership& membership) {
      MoveConditions conditions{roster.placement};
      for (const Member& standby : membership.list_standbys())
        conditions.responsive_incarnations.insert(standby.incarnation);
      Move move = membership.plan_move({{{roster.nodes[node_index]}}, is_drain}, conditions);
      move.continued_generations.insert(leader.get_storage().get_store().get_attempt().generation);
      for (const auto& [index, node] : leader.get_peers()) node->get_record().frozen_move_id = move.id;
      membership.report_cause({.text = move.text, .failure_kind = FailureKind::kPlanned, .move = move});
    });
  }

  std::string get_restart_text() { return job_->cluster.get_agent(0).attempts.back().roster.restart_text; }
};

TEST_F(MoveScenario, ANodeThatIsLostAtTheCommitIsNamed) {
  for (const bool is_exit : {false, true}) {
    SimulatedJob& job = start_job({{.node_count = 4, .spare_count = 2, .is_exit_provable = true}});
    commit_move(1, true);
    is_exit ? job.kill_agent(2) : job.cut_power(2);
    expect_success({0, 1});
    EXPECT_THAT(get_restart_text(), HasSubstr("ranks 4-5 failed: node 2 (host2) unreachable"));
    EXPECT_THAT(get_restart_text(),
                HasSubstr(is_exit ? "agent exited\nthe move has failed" : " s\nthe move has failed"));
  }
}

TEST_F(MoveScenario, ANewHostThatIsLostAtTheCommitIsNamed) {
  SimulatedJob& job = start_job({{.node_count = 4, .spare_count = 1}});
  job.cut_power(4);
  commit_move(1, true);
  expect_success({0, 1});
  EXPECT_EQ(get_restart_text(), "the nodes stay on their hosts: a new host has stopped answering: host4");
}

TEST_F(MoveScenario, AFormerHostWithTheOnlyCopyIsAwaitedWhileItIsPaused) {
  for (const bool can_hosts_rejoin : {false, true}) {
    for (const Duration pause : {4s, 8s, 14s, 23s, 60s}) {
      SCOPED_TRACE(format_text("can_hosts_rejoin {}, pause {} s", can_hosts_rejoin, convert_to_seconds(pause)));
      SimulatedJob& job = start_job({.cluster = {.node_count = 4,
                                                 .spare_count = 2,
                                                 .is_exit_provable = true,
                                                 .can_hosts_rejoin = can_hosts_rejoin},
                                     .redundancy = 0,
                                     .takes_images = true});
      commit_move(1, false);
      wait_for_start_count(2);
      job.pause_agent(1, pause);
      job.crash_rank(0);
      expect_success({0, 1, 1});
    }
  }
}

// A known issue, which tests/known_issues/test_membership.py runs.
TEST_F(MoveScenario, DISABLED_AJobOutlivesTheOnlyNewHostOfAMove) {
  SimulatedJob& job = start_job({{.node_count = 1, .spare_count = 2}}, 0);
  wait_for_start_count(1);
  commit_move(0, false);
  aim_fault(Phase::kVote, 0, [&] { job.cut_power(1); });
  EXPECT_TRUE(job.run_agents()) << job.cluster.get_agent(0).outcome->text;
}

}  // namespace
}  // namespace libra::simulation
