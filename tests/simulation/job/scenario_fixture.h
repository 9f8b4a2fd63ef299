#pragma once

#include <gmock/gmock.h>

#include "simulation/job/simulated_job.h"

namespace libra::simulation {

class JobScenario : public testing::Test {
 protected:
  // Returns once every agent knows the checkpoint of `step`.
  SimulatedJob& start_job(JobConfig config, std::int64_t step = 1) {
    config.cluster.ranks_per_node = 2;
    config.cluster.work_time = 0s;
    job_.emplace(config, 1);
    if (step > 0) wait_for_step(step);
    return *job_;
  }

  void wait_for_step(std::int64_t step) {
    wait_until([&] { return job_->model.get_confirmed_step() >= step; });
    run_for(100ms);
  }

  void wait_until(const std::function<bool()>& is_done, Duration timeout = 5min) {
    require(job_->cluster.scheduler.run_until(is_done, timeout), "the expected state is not reached");
  }

  void wait_for_start_count(int count, Duration timeout = 5min) {
    wait_until([&] { return std::ssize(job_->model.get_start_steps()) >= count; }, timeout);
  }

  void run_for(Duration duration) { job_->cluster.scheduler.run_for(duration); }

  void reboot_host(int host, Duration downtime, DiskDamage damage = DiskDamage::kNone) {
    job_->cut_power(host, damage);
    job_->schedule_rerun(host, host, downtime);
  }

  // Runs `fault` before the disk operation with `index` among those of `phase` from now on.
  void aim_fault(Phase phase, int index, const std::function<void()>& fault) {
    job_->on_disk_operation = [=](const SimulatedAgent&, Phase current_phase) mutable {
      if (current_phase == phase && index-- == 0) fault();
    };
  }

  // `start_steps` are those from which the ranks of each attempt start.
  void expect_success(const std::vector<std::int64_t>& start_steps) {
    EXPECT_TRUE(job_->run_to_end());
    EXPECT_EQ(job_->model.get_start_steps(), start_steps);
  }

  // Every agent that was not killed prints `text` and its own resume command.
  void expect_give_up(const std::string& text) {
    EXPECT_FALSE(job_->run_to_end());
    for (SimulatedAgent& agent : job_->cluster.agents) {
      if (!agent.outcome) continue;
      EXPECT_THAT(agent.outcome->text, testing::HasSubstr(text)) << "host " << agent.host;
      EXPECT_THAT(agent.outcome->text, testing::EndsWith(format_text("--resume --node-index {}", agent.options.slot)));
    }
  }

  void expect_resume(std::int64_t step) {
    EXPECT_TRUE(job_->resume());
    EXPECT_EQ(job_->model.get_start_steps().back(), step);
  }

  // The hosts of the last attempt that `host` took part in, by node index.
  std::vector<int> list_node_hosts(int host) {
    std::vector<int> hosts;
    for (const Member& member : job_->cluster.get_agent(host).attempts.back().roster.nodes)
      hosts.push_back(parse_host(member.address));
    return hosts;
  }

  std::optional<SimulatedJob> job_;
};

}  // namespace libra::simulation
