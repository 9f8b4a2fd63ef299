#pragma once

#include <gmock/gmock.h>

#include "simulation/membership/cluster.h"

namespace libra::simulation {

class Scenario : public testing::Test {
 protected:
  Cluster& create_cluster(const ClusterConfig& config) { return cluster_.emplace(config, 1); }

  Cluster& start_job(const ClusterConfig& config) {
    create_cluster(config).start_job();
    cluster_->scheduler.run_for(2s);
    fault_time_ = cluster_->scheduler.get_time();
    return *cluster_;
  }

  // In `pattern`, SECONDS stands for a duration from 10.0 to 14.9 s.
  void expect_error(int host, std::string pattern, Duration time_limit = 15s) {
    const AttemptRecord& attempt = cluster_->get_agent(host).attempts.front();
    ASSERT_TRUE(attempt.cause) << "host " << host;
    if (const auto start = pattern.find("SECONDS"); start != std::string::npos) pattern.replace(start, 7, "1[0-4].. s");
    EXPECT_THAT(attempt.cause->text, testing::MatchesRegex(pattern));
    EXPECT_LE(attempt.cause->text.size(), 511);
    EXPECT_LT(convert_to_seconds(attempt.stop_time - fault_time_), convert_to_seconds(time_limit));
  }

  void expect_outcome(int host, int exit_status, const std::string& text) {
    const std::optional<JobOutcome>& outcome = cluster_->get_agent(host).outcome;
    ASSERT_TRUE(outcome) << "host " << host;
    EXPECT_EQ(outcome->exit_status, exit_status) << "host " << host << ": " << outcome->text;
    EXPECT_THAT(outcome->text, testing::HasSubstr(text));
  }

  void expect_success(int attempt_count) {
    cluster_->run_to_end();
    EXPECT_EQ(cluster_->count_attempts(), attempt_count);
    for (const SimulatedAgent& agent : cluster_->agents) {
      if (agent.outcome) expect_outcome(agent.host, 0, "");
    }
  }

  void report_cause(int host, const StopCause& cause) {
    cluster_->get_agent(host).post_event([=](Membership& membership) { membership.report_cause(cause); });
  }

  std::optional<Cluster> cluster_;
  TimePoint fault_time_;
};

}  // namespace libra::simulation
