// Samples the ranks, and tells the storage thread their recent load and, during a save or a repair, when a core is
// idle. It runs on the control thread; storage/pacing_policy.h has the rules.
#pragma once

#include "agent/checkpoints/checkpoint_service.h"
#include "agent/checkpoints/idle_core_counter.h"
#include "agent/checkpoints/lane_threads.h"
#include "agent/job_description.h"
#include "process/observer_timer.h"
#include "storage/pacing_policy.h"

namespace libra {

class SavePacer {
 public:
  // `service` is null in a job without checkpoints.
  SavePacer(EventLoop& loop, const JobDescription& job, const HostSegments& segments, CheckpointService* service);

  // As StorageHandlers::on_transfer.
  void handle_transfer(const std::optional<Transfer>& transfer);
  // This and all later transfers run at full speed.
  void disable();
  // How long the last transfer has used only idle time.
  Duration get_paced_time() const { return policy_.get_elapsed_time(); }

 private:
  void end_transfer();
  void sample_ranks();
  void sample_load(Duration interval);
  void set_pace(storage::Pace pace, int thread_limit);

  const HostSegments& segments_;
  IdleCoreCounter idle_cores_{segments_};
  CheckpointService* service_;
  Duration max_duration_;
  Duration image_interval_;  // zero unless the user has set it
  TimePoint last_save_time_ = Clock::now();
  TimePoint last_sample_time_;
  storage::PacingPolicy policy_{Duration()};
  storage::Pace pace_ = storage::Pace::kFullSpeed;
  int thread_limit_ = LaneThreads::kMaxLaneCount;
  Timer timer_;
  IdleCoreCounter load_counter_{segments_};
  // Moving averages.
  double busy_share_ = 0;
  double long_wait_share_ = 0;
  bool was_last_transfer_awaited_ = false;
  std::optional<ObserverTimer> load_timer_;
};

}  // namespace libra
