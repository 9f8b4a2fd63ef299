// One rank's part of a run. Every member function is collective.
#pragma once

#include "checkpoints.h"
#include "flow.h"
#include "halo_exchange.h"
#include "history.h"
#include "options.h"
#include "timeline.h"

namespace coastal {

class Simulation {
 public:
  explicit Simulation(const Options& options);

  // Starts from the last checkpoint, if there is one. Throws a UsageError if that is past the last step.
  void run_steps();
  void print_summary() const;

  const Tracers& get_tracers() const { return tracers_; }

 private:
  std::optional<std::int64_t> restore_checkpoint();
  void load_state();
  void advance_step();
  void write_history();
  void report_progress();

  Options options_;
  Timeline timeline_;
  CartesianCommunicator communicator_;
  Flow flow_;
  Tracers tracers_;
  HaloExchange halo_exchange_;
  Checkpoints checkpoints_;
  std::optional<History> history_;
  double initial_inventory_ = 0;
  std::int64_t step_ = 0;
  double model_time_s_ = 0;
  double time_step_s_ = 0;

  // Wall-clock statistics of this attempt.
  std::int64_t first_step_ = 0;
  double elapsed_s_ = 0;
  double last_report_time_s_ = 0;
};

}  // namespace coastal
