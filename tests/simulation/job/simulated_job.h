// A job whose agents run the real membership and storage code together, checked against the ReferenceModel.
#pragma once

#include "simulation/job/reference_model.h"
#include "simulation/job/simulated_early_recovery.h"
#include "simulation/job/simulated_node.h"

namespace libra::simulation {

struct JobConfig {
  ClusterConfig cluster;
  bool is_disk_shared = false;
  StartMode start_mode = StartMode::kFresh;
  int redundancy = storage::RedundancyLayout::kDefaultLossCount;
  int save_count = 3;  // of each attempt; the job ends after the last one
  Duration save_interval = 2s;
  Duration max_storage_delay = 1ms;  // of each task and message
  // An attempt first saves the step that it has restored. Otherwise its steps are above those of all earlier attempts.
  bool should_repeat_step = false;
  bool takes_images = false;  // so a host must run whole nodes of the first checkpoint
};

class SimulatedJob : Workload {
 public:
  // Starts the job, and returns once each node has begun its first attempt.
  SimulatedJob(const JobConfig& job_config, std::uint64_t seed);
  ~SimulatedJob() override { disks.on_operation = nullptr; }

  // Runs until every agent has exited, and returns whether the job succeeded. Fails if it gave up without an obstacle.
  bool run_to_end();
  // The same without that check.
  bool run_agents();
  // Repairs the disks' errors, and runs the printed command on the last host of each slot. Returns whether that
  // succeeded. Fails if it did not although the hosts can decode the checkpoint. Adds --resume-from after a refusal
  // that rightly asks for it.
  bool resume();
  // Only starts that command, except in `absent_slots`. Every agent must have exited.
  void start_resume(StartMode mode, const std::set<int>& absent_slots = {}, RollbackRequest rollback = {});

  void crash_rank(int host);
  void kill_agent(int host);
  void cut_power(int host, DiskDamage damage = DiskDamage::kNone);
  void fail_disk(int host, ErrorClass error);
  void pause_agent(int host, Duration duration);
  void cut_between(const std::set<int>& sources, const std::set<int>& destinations, Duration duration);
  // Runs the command of `slot` on `host` after `delay`.
  void schedule_rerun(int host, int slot, Duration delay);
  int get_last_host(int slot) const { return last_hosts_.at(slot); }
  int add_host() { return host_count_++; }

  bool has_given_up() const { return give_up_text_.has_value(); }
  const std::optional<std::string>& get_obstacle() const { return obstacle_; }
  // Whether another job has started later on the shared disk of `agent`. The directory lock is not simulated.
  bool is_taken_over(const SimulatedAgent& agent) const;
  // That of the agent's last attempt, or null.
  SimulatedNode* find_node(const SimulatedAgent& agent) { return processes_[&agent].node; }
  const storage::AgentCache& get_cache(const SimulatedAgent& agent) { return processes_[&agent].cache; }
  void run_on_node(SimulatedNode& node, const std::function<void()>& event);

  const JobConfig config;
  Cluster cluster;
  HostDisks disks;
  ReferenceModel model;
  // Runs before each disk operation of storage and during each write of a vote. It may inject faults.
  std::function<void(SimulatedAgent&, Phase)> on_disk_operation;
  // If it is positive, resume() cuts the power of the host that makes this disk operation of the recovery, and runs the
  // command again if the job then gives up.
  int resume_loss_index = 0;
  std::function<void(const SimulatedNode&)> on_moved_rank_start;
  std::set<std::uint64_t> refused_move_ids;  // whose new hosts cannot restore the ranks

 private:
  struct Process {
    storage::AgentCache cache;
    SimulatedNode* node = nullptr;
    SimulatedEarlyRecovery* early_recovery = nullptr;
    bool is_checkpoint_known = false;
  };

  struct Attempt {
    std::int64_t first_step = 0;
    std::map<int, SimulatedNode*> nodes;
  };

  void prepare_attempt(SimulatedAgent& agent) override;
  void start_ranks(SimulatedAgent& agent) override { processes_[&agent].node->start_ranks(); }
  bool has_finished(const SimulatedAgent& agent) const override { return processes_.at(&agent).node->has_finished(); }
  void handle_checkpoint(const SimulatedAgent& agent, const CheckpointSummary& checkpoint) override;
  void handle_members(SimulatedAgent& agent, const Roster& roster, const std::vector<Member>& spares) override;
  void handle_loss_prediction(const SimulatedAgent& agent, const LossPrediction& prediction) override;
  void handle_job_end(SimulatedAgent& agent) override;

  bool is_step_required(const std::set<int>& hosts, const std::string& refusal_text);
  void schedule_resume_loss(const std::set<int>& hosts, std::optional<int>& lost_host);
  void start_agent(int host, int slot);
  void handle_vote_write(SimulatedAgent& agent);
  void handle_storage_operation();
  void record_give_up(const std::string& text);

  StartMode start_mode_ = config.start_mode;
  RollbackRequest rollback_;
  int host_count_ = cluster.get_slot_count();
  std::map<int, int> last_hosts_;  // by slot
  int pending_rerun_count_ = 0;
  std::map<const SimulatedAgent*, Process> processes_;
  std::map<std::uint64_t, Attempt> attempts_;  // by plan id
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedEarlyRecovery> early_recoveries_;
  std::map<std::uint64_t, SimulatedEarlyRecovery::Peers> early_peers_;  // by plan id
  SimulatedNode* running_node_ = nullptr;
  bool has_succeeded_ = false;
  bool is_checkpoint_known_ = false;  // to an agent that has given up
  std::optional<std::string> give_up_text_;
  std::optional<std::string> obstacle_;
};

}  // namespace libra::simulation
