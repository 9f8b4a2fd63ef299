// What the nodes of a cluster do in an attempt. This base class has no storage, and its ranks only wait.
#pragma once

#include "simulation/membership/simulated_agent.h"

namespace libra::simulation {

class Workload {
 public:
  virtual ~Workload() = default;

  virtual void prepare_attempt(SimulatedAgent& agent) { agent.finish_preparation(); }
  virtual void start_ranks(SimulatedAgent&) {}
  virtual bool has_finished(const SimulatedAgent&) const { return true; }
  virtual void handle_checkpoint(const SimulatedAgent&, const CheckpointSummary&) {}
  virtual void handle_members(SimulatedAgent&, const Roster&, const std::vector<Member>& /*spares*/) {}
  virtual void handle_loss_prediction(const SimulatedAgent&, const LossPrediction&) {}
  // The agent has its outcome, and is still alive.
  virtual void handle_job_end(SimulatedAgent&) {}
};

}  // namespace libra::simulation
