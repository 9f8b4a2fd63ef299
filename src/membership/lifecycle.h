// Moves an agent between its roles, Joiner, Epoch and Shutdown, and routes each event to the current one.
#pragma once

#include "membership/acceptor.h"
#include "membership/copy_wait.h"
#include "membership/epoch.h"
#include "membership/joiner.h"
#include "membership/next_job_detector.h"
#include "membership/non_member_table.h"
#include "membership/shutdown.h"

namespace libra::membership {

class Lifecycle {
 public:
  explicit Lifecycle(AgentRuntime& runtime)
      : runtime_(runtime), attempt_(runtime.host), requesters_(runtime), acceptor_(runtime), non_members_(runtime) {}

  void start(ByteView record);
  void handle_tick();
  void handle_message(Message message);
  void handle_connection_refused(const std::string& address, RefusalKind kind);
  void handle_record_persisted();
  void report_cause(StopCause cause);
  void report_failed_ranks(const std::vector<int>& ranks);
  void report_blocked_link(std::uint64_t epoch, int node_index, Duration blocked_time);
  void report_checkpoint(const CheckpointSummary& checkpoint);
  void report_input(const InputSummary& input);
  void report_deadlock();
  void report_move_destinations(const Move& move);
  void handle_attempt_ended(AttemptResult result);
  void broadcast_notice(Bytes notice);
  void report_last_copy(const std::string& error_text);
  std::vector<Member> list_standbys() const;
  Move plan_move(const MoveRequest& request, const MoveConditions& conditions);
  bool has_returning_host() const { return epoch_ && epoch_->has_returning_host(); }
  bool is_attempt_superseded() const { return attempt_.is_superseded(); }

  // Gives the host its last command when that is due. Returns true once the shutdown is complete.
  bool end_job_if_complete();

 private:
  void handle_join_request(const Header& header, const JoinRequest& request);
  void handle_join_reply(const Header& header, const JoinReply& reply);
  void check_for_next_job();
  void yield_to_next_job(const Member& process);
  void handle_rejection(const Header& header, const Rejection& rejection);
  void handle_misaddressed_message(const Message& message);
  void handle_epoch_message(Message message);
  void handle_view(View view);
  void handle_address_reuse(const Member& sender, const AddressReused& reuse);
  void handle_job_end(const Header& header, const JobEnd& end);
  void announce_job_end(const Header& header, const JobEnd& end);
  void defer_job_end(const Header& header, const JobEnd& end);
  void enter_epoch(View view, int member_index);
  void leave_epoch(const View& next_view);
  void start_joining(const std::vector<std::string>& referrals);
  void shut_down(JobEnd end, bool is_reporter, std::vector<Member> neighbors = {});

  AgentRuntime& runtime_;
  LocalAttempt attempt_;
  RequesterTable requesters_;
  Acceptor acceptor_;
  NonMemberTable non_members_;
  std::optional<Joiner> joiner_;
  std::optional<NextJobDetector> next_job_detector_;  // while the joiner is a former member
  std::optional<Epoch> epoch_;
  std::optional<Shutdown> shutdown_;
  std::optional<CopyWait> copy_wait_;  // together with a shutdown among the nodes
  bool has_reported_outcome_ = false;
  std::vector<std::string> peer_addresses_;  // some members of the newest view
  // Of the last move that has drained this agent. The drained hosts may be the only ones that have learned of it.
  std::optional<View> move_view_;
  bool should_join_next_job_ = false;
  std::optional<TimePoint> command_rejection_time_;  // of the first one
};

}  // namespace libra::membership
