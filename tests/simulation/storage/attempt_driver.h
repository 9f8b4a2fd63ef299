#pragma once

#include "simulation/storage/simulated_attempt.h"

namespace libra::storage {

// Takes all nodes of one attempt on a shared disk through the recovery, some saves and the last archive copy.
class AttemptDriver final : private ArchiveExecutor {
 public:
  AttemptDriver(Random& random, Disk& disk, NodeOptions options, std::int64_t first_step, int save_count);

  // Call it before the first event.
  void set_shard_creator(std::function<Bytes(std::int64_t step, int rank)> creator) {
    create_shard_ = std::move(creator);
  }
  SimulatedAttempt& get_attempt() { return attempt_; }
  // Returns false if no event is left.
  bool run_next_event() { return attempt_.run_next_event(); }
  void run_all_events();

  // The first refusal, or failure of a repair, a save or a copy.
  const Outcome& get_failure() const { return failure_; }
  bool has_ended() const { return ended_node_count_ == get_node_count(); }
  bool has_repaired() const { return has_repaired_; }
  // Each is 0 if there is none.
  std::int64_t get_resumed_step() const { return resumed_step_; }
  std::int64_t get_confirmed_step() const { return confirmed_step_; }

 private:
  int get_node_count() const { return options_.placement.get_node_count(); }
  void run_task(const std::string& directory, ArchiveTask task, std::function<void(Outcome)> handler) override;
  void handle_recovery(int node_index, const std::optional<Refusal>& refusal);
  void post_save(int node_index, std::int64_t step);
  void end_node();

  Disk& disk_;
  NodeOptions options_;
  std::int64_t first_step_;
  std::int64_t end_step_;
  std::vector<AgentCache> caches_;
  SimulatedAttempt attempt_;
  std::function<Bytes(std::int64_t, int)> create_shard_ = [](std::int64_t step, int rank) {
    return encode(std::pair(step, rank));
  };
  Outcome failure_;
  int ended_node_count_ = 0;
  bool has_repaired_ = false;
  std::int64_t resumed_step_ = 0;
  std::int64_t confirmed_step_ = 0;
};

}  // namespace libra::storage
