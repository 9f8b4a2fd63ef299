// The part of moves that outlives an attempt, on every agent: its own requests, and the images that it holds.
// docs/moves.md describes what users see, and journal/moves.md the design.
#pragma once

#include "agent/moves/drain_command_server.h"
#include "agent/moves/move_transfers.h"

namespace libra {

class MoveService {
 public:
  using ResultHandler = std::function<void(const MoveResult&)>;

  struct Handlers {
    MoveTransfers::NoticeSender send_notice;
    std::function<Member()> get_own_member;
    // This host has been drained, and its agent exits.
    std::function<void()> on_dismissed;
    std::function<void(const std::string&)> print_diagnostic;
  };

  MoveService(EventLoop& loop, const JobDescription& job, Listener& listener, Handlers handlers);

  // `handler` runs once, from the loop, also if this agent has lost its node meanwhile.
  void request_move(MoveRequest request, ResultHandler handler);
  // The present hosts. The roster has no node before the job has formed.
  const Roster& get_roster() const { return roster_; }
  const std::vector<Member>& get_spares() const { return spares_; }
  // Of the move that has begun the present attempt, on each of its nodes, once the ranks run.
  double get_last_pause_s() const { return last_pause_s_; }
  // On node 0: whether a request is being served.
  bool is_busy() const { return leader_ != nullptr && leader_->is_busy(); }

  void handle_members(const Roster& roster, const std::vector<Member>& spares);
  void handle_notice(const MoveNotice& notice);

  // The rest is for the attempt.
  class Leader {
   public:
    virtual ~Leader() = default;
    virtual bool is_busy() const = 0;
    virtual void handle_request(const RequestNotice& notice) = 0;
    virtual void handle_probe_reply(const ProbeReply& reply) = 0;
  };

  // On node 0; null when it ends.
  void set_leader(Leader* leader) { leader_ = leader; }
  MoveTransfers& get_transfers() { return transfers_; }
  void send_notice(const Member& recipient, const MoveNotice& notice) const {
    handlers_.send_notice(recipient, notice);
  }
  void print_diagnostic(const std::string& text) const { handlers_.print_diagnostic(text); }
  PauseMeter& get_pause_meter() { return pause_meter_; }
  void handle_pause_end();

 private:
  struct OwnRequest {
    RequestNotice notice;
    ResultHandler handler;
    int restart_count = 0;  // of the job when the request was made
    TimePoint start_time = Clock::now();
  };

  void send_requests();
  MoveResult describe_timeout(const MoveRequest& request) const;
  void finish_request(std::uint64_t id, const MoveResult& result);
  void handle_drain_command(const DrainCommand& command, const ResultHandler& reply);
  bool is_own_drain(const MoveRequest& request) const;
  bool is_leaving() const;
  void exit_if_dismissed();

  const JobDescription& job_;
  EventLoop& loop_;
  Handlers handlers_;
  Roster roster_;
  std::vector<Member> spares_;
  std::map<std::uint64_t, OwnRequest> requests_;  // by id
  bool is_dismissed_ = false;
  PauseMeter pause_meter_;
  double last_pause_s_ = 0;
  Leader* leader_ = nullptr;
  MoveTransfers transfers_;
  std::optional<DrainCommandServer> commands_;
  Timer request_timer_;
};

// Whether `request` asks to vacate a host that runs a node of `roster`.
bool has_source_among_nodes(const MoveRequest& request, const Roster& roster);

}  // namespace libra
