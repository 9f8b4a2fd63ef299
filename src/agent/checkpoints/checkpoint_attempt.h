#pragma once

#include "agent/checkpoints/checkpoint_call_server.h"
#include "agent/checkpoints/checkpoint_finisher.h"
#include "agent/checkpoints/lane_threads.h"
#include "agent/images/capture_thread.h"
#include "agent/images/image_store.h"
#include "agent/images/program_file_service.h"
#include "process/observer_timer.h"
#include "storage/disk_error_policy.h"

namespace libra {

// Runs the recovery and the saves of one attempt, and reports their results to the rest of the agent.
// Create, use and destroy it on the storage thread, where the handlers run too.
class CheckpointAttempt {
 public:
  struct Options {
    storage::NodeOptions node;
    LinkSetConfig links;
    storage::DiskErrorPolicy disk_error_policy;
    storage::ArchiveExecutor* archive_executor = nullptr;
    storage::AdoptionChecks adoption_checks;
    std::function<int()> get_busy_percent;  // as in Environment
    double memory_share = 1;                // as in CaptureFiles
    std::shared_ptr<CaptureState> captures;
    bool has_several_hosts = false;
    bool is_move = false;  // the ranks do not start from the checkpoint
  };

  // Starts the recovery. `local_failure` refuses the attempt on every node.
  CheckpointAttempt(EventLoop& loop, storage::Disk& disk, Options options, storage::AgentCache& cache,
                    StagingFiles& staging_files, storage::Outcome local_failure, StorageHandlers handlers);
  ~CheckpointAttempt();

  void handle_rank_message(int local_index, ControlMessage message);
  void handle_output_synced(const storage::Outcome& failure);
  void set_pace(storage::Pace pace, int thread_limit);
  void expedite_save() { node_.expedite_save(); }
  // Does nothing unless an image is being saved.
  void abandon_save();
  // Stops the protocols, and closes the links unless the archive needs them. Later messages from ranks are dropped.
  void stop();
  // As OutputRecovery::start.
  void recover_output(OutputRecovery::Handler handler, const OutputRecovery::Sections& moved_sections);
  // Of the last capture, by local index, for a move.
  std::vector<CapturedOutput> take_captured_output();
  // Every node calls it. The handler does not run if the save ends in a disk failure.
  void save_image(CapturedImage image, std::function<void(const storage::Outcome&)> handler);
  const std::optional<storage::CommitRecord>& get_checkpoint() const { return node_.get_checkpoint(); }
  CheckpointFinisher& get_finisher() { return finisher_; }
  storage::TreeReducer& get_journal_reducer() { return node_.get_journal_reducer(); }
  storage::Outcome probe_disk() { return prober_.probe_disk(); }

 private:
  void handle_recovery(const std::optional<storage::Refusal>& refusal);
  AttemptPreparation create_preparation() const;
  void start_image_save(CapturedImage image, std::function<void(const storage::Outcome&)> handler);
  void report_repair_start() const;
  void handle_repair(const storage::Outcome& failure);
  void start_save(std::vector<storage::RankShard> shards, storage::SaveProtocol::VerdictHandler handler);
  void wait_for_output(std::function<void(const storage::Outcome&)> on_synced);
  void handle_save_failure(const storage::Failure& failure, std::uint64_t shard_byte_count,
                           std::function<void()> report_verdict);
  bool handle_disk_errors(const storage::Failure& failure, bool is_recovery,
                          bool have_survivors_capacity = false) const;
  void handle_image_stored();
  void report_redundancy() const;
  std::optional<CheckpointSummary> summarize_checkpoint() const;

  EventLoop& loop_;
  StorageHandlers handlers_;
  storage::Disk& disk_;
  storage::DiskErrorPolicy disk_error_policy_;
  bool is_move_;
  bool is_stopped_ = false;
  bool is_saving_ = false;
  bool is_saving_image_ = false;  // its program files included
  bool has_space_reserve_ = false;
  bool has_snapshots_ = false;
  std::optional<storage::Outcome> output_outcome_;  // of the current save
  std::function<void(const storage::Outcome&)> on_output_synced_;
  StorageTransport transport_;
  LaneThreads lane_threads_;
  storage::StorageNode node_;
  JournalPositionTracker journal_tracker_{node_};
  StorageProber prober_;
  CheckpointFinisher finisher_;
  std::shared_ptr<CaptureState> captures_;
  std::optional<ObserverTimer> memory_timer_;  // from the first stored image
  OutputRecovery output_recovery_;
  ImageStore images_;
  std::optional<ProgramFileService> program_files_;  // until the attempt stops
  CheckpointCallServer call_server_;
};

}  // namespace libra
