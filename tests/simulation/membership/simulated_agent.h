// An agent process around the real Membership. It checks the order of the commands that it gets.
#pragma once

#include <set>

#include "membership/membership.h"
#include "simulation/framework/scheduler.h"

namespace libra::simulation {

class Cluster;

struct AttemptRecord {
  Roster roster;
  int node_index = 0;
  TimePoint start_time;
  std::optional<StopCause> cause;  // the first one
  TimePoint stop_time;
  bool is_prepared = false;
  bool has_finalized = false;
  bool has_ended = false;
  std::optional<Lease> lease;
  bool is_lease_final = false;
  std::optional<TimePoint> rank_start_time;
  std::uint64_t frozen_move_id = 0;  // while the ranks have not run since their images for that move
};

class SimulatedAgent : public MembershipHost {
 public:
  SimulatedAgent(Cluster& cluster, int host_index, JobOptions job_options);

  // Runs `event` now, after a pause, or never if the process has exited.
  void post_event(std::function<void(Membership&)> event);
  void pause(Duration duration);
  void kill();
  // The ranks start once they also have a lease.
  void finish_preparation();
  // The ranks have finalized, and return 0 after `exit_delay`.
  void finish_ranks();
  void end_ranks(AttemptResult result);

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return pause_count_ > 0; }
  bool is_without_node_index() const { return membership_.is_attempt_superseded(); }
  std::size_t count_deferred_events() const { return deferred_events_.size(); }
  bool has_ranks() const { return is_alive_ && !attempts.empty() && !attempts.back().has_ended; }
  // Whether the ranks would run program code now. A pause of the agent does not prevent that.
  bool can_ranks_run() const;
  // The simulated time at which the lease clock shows `time_s`.
  TimePoint convert_lease_time(double time_s) const;

  TimePoint get_time() override;
  double get_lease_time_s() override;
  void set_timer(TimePoint deadline) override;
  void send_message(const std::string& address, ByteView message) override;
  void keep_connection_open(const std::string&) override {}
  void persist_record(Bytes record, VoterRole role) override;
  void persist_last_record(Bytes record, VoterRole role) override;
  std::vector<int> list_linked_nodes() override;
  void handle_checkpoint(const CheckpointSummary& checkpoint) override;
  void handle_members(const Roster& roster, const std::vector<Member>& spares) override;
  void handle_loss_prediction(const LossPrediction& prediction) override;
  void handle_checkpoint_acknowledged(std::uint64_t version) override { acknowledged_version = version; }
  std::string format_resume_hint() override;
  void start_attempt(const Roster& roster, int node_index) override;
  void renew_lease(const Lease& lease) override;
  void end_lease() override;
  void stop_attempt(const StopCause& cause) override;
  void deliver_notice(ByteView notice) override;
  void join_next_job() override;
  void end_job(const JobOutcome& job_outcome, bool is_job_reporter) override;

  const int host;
  const JobOptions options;
  std::vector<AttemptRecord> attempts;
  std::set<Bytes> notices;
  std::optional<JobOutcome> outcome;
  bool is_reporter = false;
  bool ignores_errors = false;   // the ranks then use their whole grace period
  bool has_disk_failed = false;  // the agent then exits once its ranks have ended
  bool is_isolated = false;      // as in AttemptResult
  std::uint64_t acknowledged_version = 0;
  Duration exit_delay{};
  std::string copy_error_text;  // of the last copy to the archive
  std::int64_t sent_message_count = 0;

 private:
  double read_lease_clock_s() const;
  void start_ranks_within_lease();
  void schedule_for_attempt(TimePoint time, std::function<void()> action);

  Cluster& cluster_;
  Scheduler& scheduler_;
  Membership membership_;
  std::vector<std::function<void(Membership&)>> deferred_events_;
  bool is_alive_ = true;
  bool is_persisting_ = false;
  bool is_copy_reported_ = false;
  int pause_count_ = 0;
  int timer_version_ = 0;
};

}  // namespace libra::simulation
