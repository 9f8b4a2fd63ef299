// The life of a job across nodes: join, attempts, failure detection, restarts and the outcome. Each agent runs one
// Membership on one thread. It does no I/O: events come in through its methods and commands leave through the host.
#pragma once

#include <memory>

#include "membership/loss_prediction.h"
#include "membership/move_request.h"

namespace libra {

// A command may call Membership's methods; such an event is queued and runs after the current one.
class MembershipHost {
 public:
  virtual ~MembershipHost() = default;

  virtual TimePoint get_time() = 0;
  // A monotonic clock that also advances while the machine is suspended.
  virtual double get_lease_time_s() = 0;
  // Requests one call of handle_timer() at `deadline`. It replaces the previous request.
  virtual void set_timer(TimePoint deadline) = 0;
  // Best effort: the message may be lost, delayed, duplicated or reordered. Its size is about 100 bytes per agent at
  // most. `address` may be a rendezvous address of this agent itself.
  virtual void send_message(const std::string& address, ByteView message) = 0;
  // Keeps an existing connection to `address` from being closed as idle, without sending a message.
  virtual void keep_connection_open(const std::string& address) = 0;
  // Durably replaces the vote record, then calls handle_record_persisted(); one request is open at a time. Without a
  // disk, call it at once. If the write fails, remove the old record and call it too.
  virtual void persist_record(Bytes record, VoterRole role) = 0;
  // Replaces the vote record for the last time, after the open request and before the process exits. No call follows.
  virtual void persist_last_record(Bytes record, VoterRole role) = 0;
  // The node indices that the current attempt has data or storage links to. Polled about twice a second.
  virtual std::vector<int> list_linked_nodes() = 0;
  // The line that this host prints when a job gives up restarting; may be empty.
  virtual std::string format_resume_hint() = 0;

  // Prepare storage, start the ranks of `node_index`, and call handle_attempt_ended() exactly once. The ranks of the
  // previous attempt have ended on every node of `roster`. A spare gets no call until it takes over a node index.
  virtual void start_attempt(const Roster& roster, int node_index) = 0;
  // These two come only between start_attempt() and handle_attempt_ended(). Ranks start and run only within the newest
  // lease, so there are none before the first call. An expired lease can be renewed until end_lease(), after which the
  // ranks are ended when it expires.
  virtual void renew_lease(const Lease& lease) = 0;
  virtual void end_lease() = 0;
  // Only between start_attempt() and handle_attempt_ended(), and also for causes that this agent reported. Cancel the
  // preparation or, for kFailure, raise the error in the ranks and end them after the grace period; for the other
  // kinds and FailureKind::kPlanned end them. It is called again if a cause of an earlier-listed kind follows.
  virtual void stop_attempt(const StopCause& cause) = 0;
  // After stop_attempt() for a failure or an interrupt: further ranks have failed. It may be repeated.
  virtual void raise_failure(const StopCause& /*failure*/) {}
  // Any agent has confirmed this checkpoint or resumed from it. It may be repeated.
  virtual void handle_checkpoint(const CheckpointSummary& checkpoint) = 0;
  // On the node of a one-node attempt: every spare that may still restart the job knows of the checkpoint of `version`.
  virtual void handle_checkpoint_acknowledged(std::uint64_t version) = 0;
  // The job has a new attempt, with or without this agent. It precedes start_attempt().
  virtual void handle_members(const Roster& /*roster*/, const std::vector<Member>& /*spares*/) {}
  // About twice a second while nodes of the current epoch are silent and a restart from a checkpoint is likely.
  virtual void handle_loss_prediction(const LossPrediction& /*prediction*/) {}
  // A notice from broadcast_notice(), once on every agent, the sender included, or one from send_notice().
  virtual void deliver_notice(ByteView notice) = 0;
  // Instead of end_job(), on a standby whose job is gone: continue with a new Membership, as a rerun would.
  virtual void join_next_job() = 0;
  // The last command but messages and timers. End any remaining ranks and, once has_ended(), flush the messages and
  // exit. `is_reporter` is true on one agent of those that share the outcome, so that a launcher with several agents
  // can print the text once.
  virtual void end_job(const JobOutcome& outcome, bool is_reporter) = 0;
};

class Membership {
 public:
  Membership(JobOptions options, MembershipHost& host);
  ~Membership();

  // `record` is the vote record that an earlier process left on this host's disk, or empty.
  void start(ByteView record = {});

  void handle_timer();
  // Ignores a malformed message.
  void handle_message(ByteView message);
  // A connection for send_message() was refused.
  void handle_connection_refused(const std::string& address, RefusalKind kind);
  void handle_record_persisted();

  // Stops the attempt on all nodes. Report every local event: a kFailure or kAbort that follows another cause is
  // ignored. kInterrupt is valid at any time, also on a spare and before the first attempt.
  void report_cause(StopCause cause);
  // These ranks have crashed or paused by themselves. Unlike a cause, this counts also after another one.
  void report_failed_ranks(std::vector<int> ranks);
  // The network has kept a link of the attempt of `epoch` from delivering for `blocked_time`. Repeat it every second.
  void report_blocked_link(std::uint64_t epoch, int node_index, Duration blocked_time);
  // This node has confirmed a save, or resumes from `checkpoint`.
  void report_checkpoint(const CheckpointSummary& checkpoint);
  // Rank 0 has been given this part of stdin. The rosters of later attempts have the greatest summary.
  void report_input(const InputSummary& input);
  // A deadlock error was raised. The attempt goes on, but a later failure does not restart it.
  void report_deadlock();
  // All ranks of this node have ended, or the preparation was cancelled. Keep running until end_job().
  void handle_attempt_ended(AttemptResult result);
  // Reliably floods a small notice to all agents within the current attempt, in no particular order. An agent that
  // falls more than 64 notices behind misses the oldest.
  void broadcast_notice(Bytes notice);
  // Sends a notice to one agent of the job, which need not be a member. Best effort, as MembershipHost::send_message.
  void send_notice(const Member& recipient, Bytes notice);
  // As in move_planner.h. Report the result as a cause once every host has its images.
  std::vector<Member> list_standbys() const;
  Move plan_move(const MoveRequest& request, const MoveConditions& conditions);
  // Whether a standby should get a node, if a host runs several; see host_return.h.
  bool has_returning_host() const;
  const Member& get_own_member() const;
  // Call after end_job(), with the error of the last copy to the archive or an empty text, and exit once has_ended().
  // In join mode each standby has an exit status of its own, so the nodes withhold their success until then.
  void report_last_copy(std::string error_text);
  bool has_ended() const;
  // Whether the job is known to have had a later attempt than the last one that this agent has started.
  bool is_attempt_superseded() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
