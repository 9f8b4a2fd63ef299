#pragma once

#include <map>

#include "agent/staging_files.h"
#include "agent/storage_events.h"
#include "network/link_set.h"
#include "process/observer_timer.h"
#include "storage/disk_error_policy.h"
#include "storage/posix_disk.h"
#include "storage/rank_messages.h"
#include "storage/storage_node.h"

namespace libra {

// Runs the storage protocols of one attempt over real links and files, and answers the node's ranks.
// Create, use and destroy it on the storage thread, where the handlers run too.
class CheckpointAttempt final : private storage::Network, private storage::Scheduler {
 public:
  struct Options {
    storage::NodeOptions node;
    LinkSetConfig links;
    storage::DiskErrorPolicy disk_error_policy;
    storage::ArchiveExecutor* archive_executor = nullptr;
    storage::AdoptionChecks adoption_checks;
  };

  struct FinalCopyHandlers {
    std::function<void()> on_round;
    std::function<void(const std::string& error_text)> on_finished;  // the text is empty after a success
    std::function<void()> on_released;
  };

  // Starts the recovery. `local_failure` refuses the attempt on every node.
  CheckpointAttempt(EventLoop& loop, storage::Disk& disk, Options options, storage::AgentCache& cache,
                    StagingFiles& staging_files, storage::Outcome local_failure, StorageHandlers handlers);

  void handle_rank_message(int local_index, ControlMessage message);
  // Stops the protocols, and closes the links unless the archive needs them. Later messages from ranks are dropped.
  void stop();
  void record_job_success();
  // Archives and seals the last checkpoint. Call it after stop(), once the job has ended.
  void start_final_copy(FinalCopyHandlers handlers);
  // Call it if the final copy has no result because a node is silent.
  void read_final_copy_outcome() {
    if (is_archiving_) node_.get_archive().read_final_outcome();
  }
  // Succeeds if the disk makes a small file durable, or answers that it is full.
  storage::Outcome probe_disk();
  bool is_archiving() const { return is_archiving_; }

 private:
  struct Submission {
    std::uint64_t request_id;
    storage::RankShard shard;
  };

  void send_message(int node_index, ByteView header, ByteView payload) override;
  void post_task(std::function<void()> task) override;
  void post_archive_task(std::function<void()> task) override;
  TimePoint get_time() const override { return Clock::now(); }
  std::int64_t get_unix_time_s() const override;
  std::int64_t get_unix_time_ns() const override;

  void handle_recovery(const std::optional<storage::Refusal>& refusal);
  void handle_repair(const storage::Outcome& failure);
  void start_archiving();
  void record_job_finish();
  bool handle_disk_errors(const storage::Failure& failure, bool is_recovery) const;
  void report_redundancy() const;
  void apply_pending_discards();
  void handle_disk_activity(int local_index, bool is_active);
  void check_disk_for_rank(int local_index, std::uint64_t request_id);
  void verify_shard(int rank);
  int get_rank(int local_index) const;
  void answer_query(int local_index, std::uint64_t request_id, const storage::CheckpointQuery& query);
  FileDescriptor locate_shard(int rank, storage::QueryResult& result);
  void add_submission(int local_index, Submission submission);
  void send_verdict(const storage::SaveVerdict& verdict);
  void handle_confirmation();
  void send_reply(int local_index, const storage::RankReply& reply, FileDescriptor attachment = {}) const;
  std::optional<CheckpointSummary> summarize_checkpoint() const;

  EventLoop& loop_;
  StagingFiles& staging_files_;
  StorageHandlers handlers_;
  storage::Disk& disk_;
  storage::DiskErrorPolicy disk_error_policy_;
  bool has_warned_of_empty_save_ = false;
  bool has_printed_rank_warning_ = false;
  bool is_stopped_ = false;
  bool has_space_reserve_ = false;
  bool is_archiving_ = false;
  storage::Version finished_version_ = 0;  // the last checkpoint, once the ranks have succeeded
  bool has_warned_of_archive_ = false;
  FinalCopyHandlers final_copy_handlers_;
  std::optional<ObserverTimer> liveness_timer_;
  std::set<int> ranks_in_disk_io_;  // by local index
  std::optional<ObserverTimer> probe_timer_;
  // Posted tasks hold a weak reference, and do not run after the destruction.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  storage::StorageNode node_;
  std::optional<LinkSet> links_;
  std::set<int> linked_nodes_;
  std::map<int, Submission> submissions_;  // of the current save, by local index
};

}  // namespace libra
