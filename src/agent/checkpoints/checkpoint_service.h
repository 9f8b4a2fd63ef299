// The agent's storage thread. It owns the checkpoint directory, the storage plane's links and the state machines of
// src/storage. Call the methods on the control thread: they only post work, so a slow disk never blocks that thread.
// An agent has a service only with --checkpoint-dir; without one, ranks send no kCheckpoint message.
#pragma once

#include <memory>
#include <set>

#include "agent/checkpoints/storage_events.h"
#include "agent/images/capture_thread.h"
#include "agent/job_description.h"
#include "agent/output/output_recovery.h"
#include "agent/output/rollback_protocol.h"
#include "membership/job.h"
#include "membership/loss_prediction.h"
#include "network/event_loop.h"
#include "network/link_set.h"
#include "storage/failure.h"
#include "storage/pace.h"

namespace libra {

class CheckpointService {
 public:
  // Touches nothing on disk. The arguments outlive the service.
  CheckpointService(EventLoop& control_loop, const JobDescription& job);
  // Waits for the storage thread, which first deletes obsolete files. Destroy it before the listener.
  ~CheckpointService();

  // Runs the recovery protocol, then on_prepared. Every node of the attempt calls it before it starts ranks. The
  // handlers run on the control loop, in order, and only until end_attempt().
  //
  // The job id tells a restart, which keeps the shards, from the creation of a job, where the start mode applies. The
  // first attempt therefore also makes the job-wide decision to refuse the directory. The plane of `links` is set here.
  void prepare_attempt(const Roster& roster, LinkSetConfig links, const StorageHandlers& handlers);

  // Takes a checkpoint that any agent has confirmed. Until its first attempt, this agent then allocates the memory for
  // the state of a node in the background.
  void prepare_for_checkpoint(const CheckpointSummary& checkpoint);

  // Call it for each epoch, before prepare_attempt(). `self` need not be a member, and may stand by under another slot
  // than its own.
  void handle_members(const Roster& roster, const std::vector<Member>& spares, const Member& self, int slot,
                      Listener& listener);
  // See storage/early_recovery.h.
  void handle_loss_prediction(const LossPrediction& prediction);

  // Takes a ControlService::kCheckpoint message from a rank of the current attempt.
  void handle_rank_message(int local_index, ControlMessage message);

  // The RollbackProtocol::Reducer of the current attempt.
  void reduce_rollback_report(RollbackReport report, RollbackProtocol::ReportHandler handler);

  CaptureThread& get_capture_thread();
  // As in CheckpointAttempt. The handlers run on the control loop, and only until end_attempt().
  void save_image(CapturedImage image, std::function<void(const storage::Outcome&)> handler);
  void take_captured_output(std::function<void(std::vector<CapturedOutput>)> handler);

  // As OutputRecovery::start, after the rollback. The handler runs like those above.
  void recover_output(OutputRecovery::Handler handler, OutputRecovery::Sections moved_sections = {});
  // Answers on_save_started.
  void handle_output_synced(const storage::Outcome& failure);

  // As in StorageNode, for the current attempt. A transfer runs on at most `thread_limit` threads at once.
  void set_pace(storage::Pace pace, int thread_limit);
  // See storage::Environment::get_busy_percent.
  void set_busy_percent(int busy_percent);
  // Call it on any one node when something waits for the current or the next save.
  void expedite_save();
  // Call it on any one node after save_image(). That save fails on all nodes, unless it is almost complete.
  void abandon_save();

  // Abandons the current attempt, if any, with its preparation, repair or save in progress.
  void end_attempt();

  // Call it if the current attempt stops for a failure, after which some of its nodes may be gone.
  void handle_attempt_failure();

  // Call it when the job has ended with exit status 0, to record that. --discard-checkpoints takes effect at the
  // program's first save or restore, or else here, so that a program that fails to start loses no checkpoint.
  void handle_job_success();

  // Call it when the job has ended, after end_attempt() and handle_job_success(), to archive and seal the last
  // checkpoint together with the other nodes of the last attempt. It runs the control loop until that is done or
  // `is_cancelled` returns true. Returns an error for stderr, or nothing.
  std::optional<std::string> archive_last_checkpoint(bool has_job_succeeded, const std::function<bool()>& is_cancelled);

  // The longest time that this node's part of one copy to or from the archive has taken, or is taking.
  Duration get_longest_archive_copy() const;
  // How long the storage thread has been in one operation. Pauses of the whole agent do not count.
  Duration get_stall_duration() const;
  // Runs `on_success` on the control loop once a small file is durable in the directory of the current attempt.
  void probe_disk(std::function<void()> on_success);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
