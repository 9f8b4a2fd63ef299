// Moves the nodes of a SimulatedJob at random times. Membership plans and decides each move, and storage recovers after
// it. The rounds among the nodes are reduced to their effects: all ranks freeze, and the checkpoint files are copied.
//
// It checks that ranks continue from a move only if no rank has run since its freeze.
#pragma once

#include "simulation/job/fault_injector.h"

namespace libra::simulation {

class MoveDriver {
 public:
  // `on_freeze` gets the hosts of the move, and the time until it is committed.
  using FreezeHandler = std::function<void(const std::vector<int>& hosts, Duration transfer_time)>;

  MoveDriver(SimulatedJob& job, Coverage& coverage, int move_count, FreezeHandler on_freeze);

 private:
  void schedule_move();
  SimulatedNode* find_leader() const;
  void start_move();
  std::optional<Move> plan_move(SimulatedNode& leader);
  bool copy_checkpoint_files(SimulatedNode& leader, const Move& move);
  void finish_transfer(SimulatedNode& leader, Move move, bool has_copied);
  void handle_rank_start(const SimulatedNode& node);
  void remove_drained_hosts(bool are_disks_needed);
  SimulatedAgent* find_reachable_agent(const Member& member, int source_host) const;

  SimulatedJob& job_;
  Scheduler& random_;
  Coverage& coverage_;
  int remaining_count_;
  std::vector<Member> drained_hosts_;  // that wait for an image
  FreezeHandler on_freeze_;
  std::map<std::uint64_t, const SimulatedNode*> leaders_;  // by move id
  std::map<std::uint64_t, std::uint64_t> started_epochs_;  // likewise
};

}  // namespace libra::simulation
