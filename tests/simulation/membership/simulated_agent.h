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
  bool has_ended = false;
};

class SimulatedAgent : public MembershipHost {
 public:
  SimulatedAgent(Cluster& cluster, int host_index, JobOptions job_options);

  // Runs `event` now, after a pause, or never if the process has exited.
  void post_event(std::function<void(Membership&)> event);
  void pause(Duration duration);
  void kill();
  void end_ranks(AttemptResult result);

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return pause_count_ > 0; }
  bool has_ranks() const { return is_alive_ && !attempts.empty() && !attempts.back().has_ended; }

  TimePoint get_time() override;
  void set_timer(TimePoint deadline) override;
  void send_message(const std::string& address, ByteView message) override;
  void persist_record(Bytes record) override;
  std::vector<int> list_linked_nodes() override;
  bool has_node_local_checkpoint() override;
  std::string format_resume_hint() override { return "to resume, run: mpiexec --resume"; }
  void start_attempt(const Roster& roster, int node_index) override;
  void stop_attempt(const StopCause& cause) override;
  void deliver_notice(ByteView notice) override;
  void end_job(const JobOutcome& job_outcome, bool is_job_reporter) override;

  const int host;
  const JobOptions options;
  std::vector<AttemptRecord> attempts;
  std::set<Bytes> notices;
  std::optional<JobOutcome> outcome;
  bool is_reporter = false;
  std::int64_t sent_message_count = 0;

 private:
  Cluster& cluster_;
  Scheduler& scheduler_;
  Membership membership_;
  std::vector<std::function<void(Membership&)>> deferred_events_;
  bool is_alive_ = true;
  bool is_persisting_ = false;
  int pause_count_ = 0;
  int timer_version_ = 0;
};

}  // namespace libra::simulation
