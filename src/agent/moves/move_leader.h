// Serves the requests for moves on node 0 of one attempt: it probes the standbys, has membership choose the hosts,
// starts the rounds, and then ends the attempt with the move as its cause. The next attempt's leader gives the answer.
#pragma once

#include "agent/images/image_service.h"
#include "agent/moves/move_service.h"
#include "agent/moves/move_storage_state.h"
#include "membership/membership.h"

namespace libra {

// The argument of a round.
struct MoveStep {
  Move move;
  bool is_handover = false;
  // The incarnations of the old hosts that need not send their checkpoint files if that would take long.
  std::set<std::uint64_t> optional_senders;

  LIBRA_FIELDS(move, is_handover, optional_senders)
};

class MoveLeader final : private MoveService::Leader {
 public:
  struct Dependencies {
    const ImageContext& context;
    ImageService& images;
    MoveService& service;
    Membership& membership;
    const MoveStorageState& storage;
    std::function<std::optional<FreezeObjection>()> find_local_objection;
    std::function<void(const MoveStep&)> start_round;
    std::function<void()> cancel_round;
  };

  explicit MoveLeader(Dependencies dependencies);
  ~MoveLeader() override { service_.set_leader(nullptr); }

  void handle_ranks_running();
  void handle_decision(const std::optional<FreezeObjection>& objection);
  void stop();

 private:
  enum class Phase : std::uint8_t { kIdle, kProbing, kWaiting, kPreparing, kHandingOver, kCommitted };

  bool is_busy() const override { return phase_ != Phase::kIdle; }
  void handle_request(const RequestNotice& notice) override;
  void handle_probe_reply(const ProbeReply& reply) override;

  bool is_fulfilled(const RequestNotice& notice) const;
  void confirm_request(const RequestNotice& notice);
  void check_for_returning_host();
  void handle_timer();
  void start_batch();
  void probe_standbys();
  void plan_move();
  void exclude_incompatible_standbys(const MoveRequest& request);
  void start_round(bool is_handover);
  std::set<std::uint64_t> select_optional_senders() const;
  std::optional<FreezeObjection> find_storage_objection() const;
  void commit_move();
  void handle_objection(const FreezeObjection& objection);
  void shorten_save();
  void refuse_batch(const std::string& text);
  void release_hosts(const Move& move) const;

  Dependencies dependencies_;
  const ImageContext& context_;
  MoveService& service_;
  bool are_ranks_running_ = false;
  bool is_stopped_ = false;
  TimePoint expedite_time_;  // of the last request to storage
  Phase phase_ = Phase::kIdle;
  std::vector<RequestNotice> batch_;  // served by the move in progress
  std::vector<RequestNotice> queue_;
  std::map<std::uint64_t, MoveResult> refusals_;  // by request id, for requests that are repeated
  MoveConditions conditions_;
  std::optional<Move> move_;
  TimePoint batch_time_;
  std::optional<TimePoint> objection_time_;  // of the first temporary one
  Timer timer_;
  Timer return_timer_;
};

}  // namespace libra
