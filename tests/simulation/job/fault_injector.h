// Random faults for a SimulatedJob. Every pause and cut ends well within --restart-timeout, and most reruns start then.
#pragma once

#include "simulation/job/simulated_job.h"

namespace libra::simulation {

using Coverage = std::map<std::string, int>;

class FaultInjector {
 public:
  // With `has_schedule` it schedules faults at random times, and aims others at the disk operations of each Phase.
  FaultInjector(SimulatedJob& job, Coverage& coverage, bool has_schedule = true);

  int draw_host();
  void inject_fault(int host);

 private:
  struct Trigger {
    Phase phase;
    int remaining_operation_count;
  };

  Duration draw_downtime();
  void handle_disk_operation(const SimulatedAgent& agent, Phase phase);
  void inject_burst(int host);
  void inject_power_loss(int host);
  void inject_cut(int host);
  void schedule_rerun(int host);

  SimulatedJob& job_;
  Scheduler& random_;
  Coverage& coverage_;
  const double damage_probability_ = random_.draw_chance(0.5) ? 0.15 : 0.5;
  const double rerun_probability_ = random_.draw_chance(0.5) ? 1 : 0.8;
  std::vector<Trigger> triggers_;
};

}  // namespace libra::simulation
