// One attempt of the job on one node: its shared memory, its ranks and the services that they use. It lives until the
// attempt has ended on every node, because other nodes may need its last packets and checkpoint replicas.
#pragma once

#include <optional>

#include "agent/checkpoints/checkpoint_service.h"
#include "agent/checkpoints/save_pacer.h"
#include "agent/health/disk_watchdog.h"
#include "agent/health/link_tester.h"
#include "agent/images/host_notice.h"
#include "agent/images/image_output.h"
#include "agent/images/image_service.h"
#include "agent/monitoring/attempt_profiler.h"
#include "agent/monitoring/balance_service.h"
#include "agent/monitoring/deadlock_service.h"
#include "agent/monitoring/progress_service.h"
#include "agent/moves/held_ranks.h"
#include "agent/moves/move_rounds.h"
#include "agent/output/attempt_journal.h"
#include "agent/output/output_sync.h"
#include "agent/ranks/early_exit_detector.h"
#include "agent/ranks/rank_supervisor.h"
#include "agent/resources/rank_size_service.h"
#include "agent/routing/link_broker.h"
#include "agent/routing/recent_blockages.h"
#include "agent/signals/signal_scope.h"
#include "agent/signals/slurm_cancellation.h"
#include "membership/membership.h"

namespace libra {

// What agents broadcast or send to one. A StopCause is a rank's exit before MPI_Init.
using Notice =
    std::variant<StopCause, SignalReport, SignalDelivery, HostNotice, MoveNotice, SpeedNotice, RankSizeNotice>;

// The parts of the agent that outlive an attempt.
struct AgentContext {
  EventLoop& loop;
  const JobDescription& job;
  Listener& listener;
  Membership& membership;
  RankProcesses& processes;
  CheckpointService* checkpoint_service;  // null without --checkpoint-dir
  std::function<void(const std::string&)> print_diagnostic;
  // Ends the agent, whose host is unusable, once its ranks have ended.
  std::function<void(const std::string& reason)> leave_job;
  TimePoint first_attempt_time;
  std::function<void()> report_pending_output;
  JobJournal& journal;
  OutputSync& output_sync;
  std::function<void()> report_final_image;  // see FinalImageNotice
  StopScheduler& stop_scheduler;
  MoveService& moves;
  SlowHostService& slow_hosts;
  HostFabric& fabric;
};

class Attempt {
 public:
  // Prepares storage, then starts the ranks or continues `held_ranks`. Throws Error if the node lacks a resource.
  Attempt(const AgentContext& agent, Roster roster, int node_index, std::optional<HeldRanks> held_ranks,
          std::unique_ptr<ImageCommandServer> image_commands);
  ~Attempt();

  // Returns the ranks that this attempt holds for the move of `next_roster`, if any. Then only destroy it. Throws
  // Error.
  std::optional<HeldRanks> release_held_ranks(const Roster& next_roster);
  // The same for the clients of `libra save` and `libra stop`.
  std::unique_ptr<ImageCommandServer> release_image_commands(const Roster& next_roster);
  // This host is no node of `next_roster`.
  void close_image_commands(const Roster& next_roster);

  void renew_lease(const Lease& lease);
  void stop(const StopCause& cause);
  StopReadiness get_stop_readiness() const {
    return images_ ? images_->get_stop_readiness() : StopReadiness::kImpossible;
  }
  void request_stop() { images_->request_stop(); }
  // As in StopScheduler::Handlers. A job that is already ending keeps its cause.
  void interrupt_job(const StopCause& cause, const std::optional<StopCause>& final_cause);
  void handle_remote_exit(const StopCause& cause) { early_exit_detector_.handle_remote_exit(cause); }
  void handle_checkpoint_acknowledged(std::uint64_t version);
  std::vector<int> list_linked_nodes() const;
  bool has_failure() const { return segments_.has_failure(); }
  bool have_ranks_ended() const { return have_ranks_ended_; }
  void postpone_move() { move_rounds_ ? move_rounds_->handle_user_signal() : void(); }
  bool is_running() const { return !is_stopping_ && !have_ranks_ended_; }
  void report_result_if_complete();
  RankSupervisor& get_ranks() { return ranks_; }

 private:
  RankSupervisor::Handlers create_rank_handlers();
  DeadlockService::Handlers create_deadlock_handlers();
  ProgressMonitor::Handlers create_progress_handlers();
  StorageHandlers create_storage_handlers();
  AttemptJournal::Handlers create_journal_handlers();
  ImageService::Handlers create_image_handlers();
  void handle_rank_message(int local_index, ControlMessage message);
  void handle_storage_prepared(const AttemptPreparation& preparation);
  bool is_continued_by(const Roster& next_roster) const;
  void adopt_ranks(HeldRanks ranks);
  bool hold_ranks_for_move(const StopCause& cause);
  void continue_moved_nodes();
  void abandon_move(const std::string& error_text);
  void end_pause_phase(PausePhase phase) const;
  void update_move_storage_state();
  void request_placement_once_repaired();
  void handle_restore_failure(const storage::Failure& failure);
  void end_deferral();
  void stop_ranks(const StopCause& cause);
  void handle_image_cause(const StopCause& cause);
  void handle_image_save_end();
  void handle_rollback(const std::string& error);
  void handle_checkpoint(const CheckpointSummary& checkpoint);
  void handle_confirmation(const CheckpointSummary& checkpoint);
  void send_storage_reply(int local_index, ControlMessage message);
  void handle_output_recovery(const OutputRecoveryResult& result);
  void sync_output(std::set<std::string> paths) const;
  void handle_disk_failure(const std::string& finding);
  void handle_slow_disk(Duration slow_time, bool has_timed_out);
  void handle_host_failure(const std::string& reason);
  std::string format_own_node() const;
  std::string format_status(std::vector<WaitReport> reports) const;
  void print_job_message(const std::string& text) const;
  void handle_ranks_ended(AttemptResult result);
  void handle_cancellation_answer(bool is_cancelled);
  void end_storage_attempt() const;

  AgentContext agent_;
  Roster roster_;
  AttemptProfiler profiler_;
  std::shared_ptr<RecentBlockages> blockages_;  // The storage thread's links can outlive the attempt.
  LinkSetConfig links_;                         // each service sets its own plane
  HostSegments segments_;
  HostRouters routers_;
  LinkBroker link_broker_;
  EarlyExitDetector early_exit_detector_;
  AttemptJournal journal_;
  RankSupervisor ranks_;
  DeadlockService deadlock_service_;
  std::optional<ImageService> images_;
  std::optional<MoveRounds> move_rounds_;
  std::vector<std::pair<int, ControlMessage>> held_requests_;  // of checkpoint calls, until an image is saved
  ProgressService progress_service_;
  BalanceService balance_service_;
  SavePacer save_pacer_;
  LinkTester link_tester_;
  std::optional<StopCause> deferred_cause_;  // a SIGTERM that waits for the final image
  std::optional<StopCause> revised_cause_;
  Timer deferral_timer_;
  std::optional<DiskWatchdog> disk_watchdog_;
  std::optional<SlurmCancellationQuery> cancellation_query_;
  PathUseReader path_use_reader_;
  std::set<int> storage_peers_;
  CheckpointSummary checkpoint_;
  JournalPosition journal_position_;
  std::uint64_t held_move_id_ = 0;              // of the move that has ended the ranks
  std::optional<RedundancyStatus> redundancy_;  // of checkpoint_
  // The only node of an attempt holds the verdicts of its first save until the spares know of it.
  bool has_confirmed_save_ = false;
  std::optional<std::vector<std::pair<int, ControlMessage>>> held_replies_;
  std::optional<std::string> host_failure_;
  bool has_adopted_ranks_ = false;
  bool is_storage_prepared_ = false;
  bool has_warned_of_slow_disk_ = false;
  bool needs_other_placement_ = false;
  bool is_stopping_ = false;
  bool is_stopping_at_checkpoint_ = false;
  bool have_ranks_ended_ = false;
  std::optional<AttemptResult> result_;  // from the end of the ranks until it is reported
};

}  // namespace libra
