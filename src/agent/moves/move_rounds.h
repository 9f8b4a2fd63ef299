// One node's part in the two rounds of a move, which travel over the tree of a FreezeProtocol.
//
//   1. Preparation: the ranks run. Each host that gives up nodes sends their new hosts its files of the last
//      checkpoint, and the pages that do not seem to change. What takes too long is left to the handover.
//   2. Handover: every node freezes and syncs its output. A host that gives up or takes nodes copies its own, and the
//      same hosts send the rest. A node votes
//      once its images are where the next attempt needs them.
//
// Invariant: a node that has voted in the handover stays frozen until a decision with an objection, or until the
// attempt stops. A new copy can only run in the next epoch, which needs the end of all old ones.
#pragma once

#include "agent/images/image_service.h"
#include "agent/moves/move_leader.h"
#include "agent/moves/page_sample.h"
#include "agent/moves/rank_directories.h"
#include "agent/output/output_sync.h"

namespace libra {

class MoveRounds final : private FreezeHost {
 public:
  struct Dependencies {
    ImageContext context;
    ImageService& images;
    MoveService& service;
    Membership& membership;
    OutputSync& output_sync;
    // By local index, what the ranks have changed in this attempt.
    std::function<std::vector<storage::PathUses>()> read_all_path_uses;
    std::function<void(bool)> defer_user_signals;  // as in RankSupervisor
    std::function<void(Duration)> on_stall;        // the ranks are frozen, and have been for that long
  };

  MoveRounds(Dependencies dependencies, const LinkSetConfig& links);

  // The last checkpoint is redundant and stays as it is, unless the ranks save.
  void set_storage_state(const MoveStorageState& state);
  RankDirectories& get_rank_directories() { return rank_directories_; }
  // The ranks have been started or restored.
  void handle_ranks_running();
  // A frozen rank would lose the signal, so a handover that this node can still prevent is repeated.
  void handle_user_signal();
  // Whether the ranks are frozen, and their images for this move are complete.
  bool has_handed_over(std::uint64_t move_id) const { return has_handed_over_ && step_.move.id == move_id; }
  // Whether this host has the same ranks after the move that it has handed over for.
  bool do_ranks_stay() const { return purpose_ == CapturePurpose::kStay; }
  // No further move begins. The ranks continue, unless the move has been decided.
  void stop(bool have_ranks_moved);
  std::vector<int> list_linked_nodes() const { return links_.list_linked_nodes(); }

 private:
  // The nodes that go to one other host.
  struct Route {
    Member receiver;
    std::set<int> first_ranks;
    bool has_checkpoint_files = false;
    std::shared_ptr<PageHistories> histories = std::make_shared<PageHistories>();
    std::optional<MoveTransfers::Sending> sending;
  };

  TimePoint get_time() override { return Clock::now(); }
  void set_timer(TimePoint) override {}
  void send_message(int node_index, const Bytes& message) override;
  void freeze_node(ImageRequest) override;
  std::string describe_unfrozen_part() override { return ""; }
  std::string describe_node(int) override { return ""; }
  void abandon_freeze() override { end_step(); }
  void handle_decision(const std::optional<FreezeObjection>& objection, bool is_intact) override;
  void handle_request(ImageRequest) override {}

  std::optional<FreezeObjection> find_objection(CapturePurpose purpose) const;
  void select_routes();
  void start_capture(TransferPass pass);
  void handle_capture(TransferPass pass, CapturedImage image);
  void plan_ahead_pass(std::uint64_t byte_count);
  void start_ahead_pass_after_step();
  void shorten_preparation();
  void hand_over(CapturedImage image, std::vector<CapturedOutput> captured_outputs);
  void send_nodes(TransferPass pass, const MovedNodes& nodes);
  void handle_transfer_end(Route& route, const std::string& error_text, bool is_remote);
  void finish_task();
  void run_guarded(const std::function<void()>& operation);
  void object(FreezeObjection::Kind kind, const std::string& text, std::uint64_t host_incarnation = 0);
  void end_step();
  const Member& get_own_member() const;

  Dependencies dependencies_;
  const ImageContext& context_;
  MoveStorageState storage_state_;
  RankDirectories rank_directories_{context_.segments};
  bool is_stopped_ = false;
  bool have_ranks_moved_ = false;
  MoveStep step_;
  std::map<std::uint64_t, Route> routes_;  // of step_.move, by the receiver's incarnation
  CapturePurpose purpose_ = CapturePurpose::kStay;
  TransferPass pass_ = TransferPass::kScan;
  TimePoint capture_time_;
  bool is_prepared_ = false;  // a repeated preparation sends only the files of a newer checkpoint
  bool should_send_ahead_ = false;
  std::optional<TimePoint> preparation_deadline_;  // for its transfers, once it is overdue
  PageSampler page_sampler_{context_.loop, context_.segments};
  std::optional<double> changing_share_;  // of the ranks' pages, at the scan
  std::optional<PageSample> scan_sample_;
  int open_task_count_ = 0;  // of the pass
  bool has_handed_over_ = false;
  std::shared_ptr<bool> step_lifetime_;
  FreezeProtocol protocol_;
  LinkSet links_;
  Timer freeze_timer_;
  Timer ahead_timer_;
  Timer preparation_timer_{context_.loop, [this] { shorten_preparation(); }};
  std::optional<MoveLeader> leader_;  // on node 0
};

}  // namespace libra
