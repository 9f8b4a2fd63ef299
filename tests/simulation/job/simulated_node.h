// One node in one attempt: the real StorageNode, the part of the agent that connects it to Membership, and ranks that
// save at intervals. Its links are reliable and in order, and wait while the hosts are cut off from each other.
#pragma once

#include "simulation/membership/cluster.h"
#include "storage/storage_node.h"

namespace libra::simulation {

class SimulatedJob;

enum class Phase { kRecovery, kRepair, kSave, kVote };

// Thrown through the storage code if its agent dies between two disk operations.
struct Interruption {};

class SimulatedNode final : storage::Network, storage::Scheduler {
 public:
  // `peers` are the nodes of the attempt that have started so far, by node index. The steps begin at `first_step`.
  SimulatedNode(SimulatedJob& job, SimulatedAgent& agent, storage::NodeOptions options, storage::AgentCache& cache,
                const std::map<int, SimulatedNode*>& peers, std::int64_t first_step);

  void start_ranks();
  bool has_finished() const;
  Phase get_phase() const;
  SimulatedAgent& get_agent() const { return agent_; }
  AttemptRecord& get_record() const { return agent_.attempts[attempt_index_]; }
  const std::map<int, SimulatedNode*>& get_peers() const { return peers_; }
  storage::StorageNode& get_storage() { return node_; }
  const storage::StorageNode& get_storage() const { return node_; }
  // Whether its ranks run, and storage is idle.
  bool can_freeze() const;

 private:
  void send_message(int node_index, ByteView header, ByteView payload) override;
  void post_task(std::function<void()> task) override;
  TimePoint get_time() const override { return agent_.get_time(); }
  std::int64_t get_unix_time_s() const override { return 0; }
  std::int64_t get_unix_time_ns() const override {
    return std::chrono::nanoseconds(get_time().time_since_epoch()).count();
  }

  bool is_active() const;
  Duration draw_delay() const;
  void schedule_event(Duration delay, std::function<void()> event);
  void run_event(std::function<void()> event);
  void deliver_next_message(int node_index);

  void handle_recovery(const std::optional<storage::Refusal>& refusal);
  bool handle_disk_errors(const storage::Failure& failure, bool is_recovery);
  bool is_image_split() const;
  void request_other_placement();
  void reverse_move(const std::string& error_text);
  void start_save();
  void handle_verdict(const storage::SaveVerdict& verdict);
  void check_shards();
  void report_checkpoint();
  void report_cause(const StopCause& cause);

  SimulatedJob& job_;
  SimulatedAgent& agent_;
  const std::size_t attempt_index_ = agent_.attempts.size() - 1;
  const std::map<int, SimulatedNode*>& peers_;
  storage::StorageNode node_;
  std::map<int, std::deque<Bytes>> unsent_messages_;  // by node index
  std::deque<std::function<void()>> tasks_;
  std::int64_t first_step_;
  int save_count_ = 0;
  bool has_recovered_ = false;
  bool is_saving_ = false;
};

}  // namespace libra::simulation
