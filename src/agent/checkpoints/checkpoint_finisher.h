#pragma once

#include "process/observer_timer.h"
#include "storage/storage_node.h"

namespace libra {

struct FinalCopyHandlers {
  std::function<void()> on_round;
  std::function<void(const std::string& error_text)> on_finished;  // the text is empty after a success
  std::function<void()> on_released;
};

// Runs the archive of one attempt, and records that the job has finished once the last checkpoint is archived.
class CheckpointFinisher {
 public:
  CheckpointFinisher(EventLoop& loop, storage::StorageNode& node, std::function<void(const std::string&)> on_warning)
      : loop_(loop), node_(node), on_warning_(std::move(on_warning)) {}

  // Call it after the recovery.
  void start_archiving();
  bool is_archiving() const { return is_archiving_; }
  void record_job_success();
  // Archives and seals the last checkpoint. Call it once the attempt has stopped and the job has ended.
  void start_final_copy(FinalCopyHandlers handlers);
  // Call it if the final copy has no result because a node is silent.
  void read_final_copy_outcome();

 private:
  void record_job_finish();

  EventLoop& loop_;
  storage::StorageNode& node_;
  std::function<void(const std::string&)> on_warning_;
  bool is_archiving_ = false;
  bool has_warned_ = false;
  storage::Version finished_version_ = 0;  // the last checkpoint, once the ranks have succeeded
  FinalCopyHandlers final_copy_handlers_;
  std::optional<ObserverTimer> liveness_timer_;
};

}  // namespace libra
