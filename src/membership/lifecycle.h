// Moves an agent between its roles, Joiner, Epoch and Shutdown, and routes each event to the current one.
#pragma once

#include "membership/acceptor.h"
#include "membership/epoch.h"
#include "membership/joiner.h"
#include "membership/replaced_neighbors.h"
#include "membership/shutdown.h"

namespace libra::membership {

class Lifecycle {
 public:
  explicit Lifecycle(Context& context)
      : context_(context),
        attempt_(context.host),
        requesters_(context),
        acceptor_(context),
        replaced_neighbors_(context) {}

  void start(ByteView record);
  void handle_tick();
  void handle_message(Message message);
  void handle_connection_refused(const std::string& address, bool proves_exit);
  void handle_record_persisted() { acceptor_.handle_record_persisted(); }
  void report_cause(StopCause cause);
  void report_checkpoint(const CheckpointSummary& checkpoint);
  void report_input(const InputSummary& input);
  void report_deadlock();
  void handle_attempt_ended(AttemptResult result);
  void broadcast_notice(Bytes notice);
  bool is_attempt_superseded() const { return attempt_.is_superseded(); }

  // Calls the host's end_job() and returns true if the shutdown is complete.
  bool end_job_if_complete();

 private:
  void handle_join_request(const Header& header, const JoinRequest& request);
  void handle_rejection(const Header& header, const Rejection& rejection);
  void handle_misaddressed_message(const Message& message);
  void handle_epoch_message(Message message);
  void handle_view(View view);
  void handle_job_end(const Header& header, const JobOutcome& outcome);
  void enter_epoch(View view, int member_index);
  void leave_epoch(const View& next_view);
  void start_joining(const std::vector<std::string>& referrals);
  void shut_down(const JobOutcome& outcome, bool is_reporter, std::vector<Member> neighbors = {});

  Context& context_;
  LocalAttempt attempt_;
  RequesterTable requesters_;
  Acceptor acceptor_;
  ReplacedNeighbors replaced_neighbors_;
  std::optional<Joiner> joiner_;
  std::optional<Epoch> epoch_;
  std::optional<Shutdown> shutdown_;
  std::vector<std::string> peer_addresses_;  // some members of the newest view
};

}  // namespace libra::membership
