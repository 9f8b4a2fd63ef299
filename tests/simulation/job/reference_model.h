// P6 as a model that uses neither the planner nor the recovery code. It sees the processes, the disks and the faults.
//
// Safety: ranks start from a save that every rank submitted, and from none before the last confirmed one while any
// evidence of that is within reach. Liveness: a job gives up only if find_obstacle() names a reason.
#pragma once

#include "simulation/job/stored_files.h"
#include "simulation/job/vote_records.h"

namespace libra::simulation {

class ReferenceModel {
 public:
  ReferenceModel(Cluster& cluster, HostDisks& disks) : cluster_(cluster), disks_(disks) {}

  void record_submission(std::int64_t step, int rank) { submitted_ranks_[step].insert(rank); }
  void record_confirmation(const storage::CommitRecord& checkpoint);
  // A new job starts on `hosts`.
  void record_resume(const std::set<int>& hosts);
  void record_knowledge(const SimulatedAgent& agent, std::int64_t step);
  void check_start(const SimulatedAgent& agent, const std::optional<storage::CommitRecord>& checkpoint);
  // A recovery has refused the attempt for missing files.
  void record_refusal() { is_epoch_refused_ = true; }
  // DiskDamage::kOld is about to be applied.
  void record_disk_rollback();
  std::int64_t get_confirmed_step() const { return confirmed_step_; }
  // Of each attempt whose ranks have started.
  const std::vector<std::int64_t>& get_start_steps() const { return start_steps_; }

  // The agent is writing its vote record.
  void record_vote(const SimulatedAgent& agent);
  // A pause or a cut that ends after `duration`.
  void record_disturbance(Duration duration);
  void record_retries(int count) { retry_count_ += count; }
  void record_host_loss(int host);
  void record_pause(int host, Duration duration);
  void record_rerun(int host, int slot) { returning_slots_[host] = slot; }
  void record_agent_start(int host) { returning_slots_.erase(host); }
  bool is_returning(int host) const { return returning_slots_.contains(host); }

  // Whether the agent has entered the last epoch of the first job.
  bool is_member(const SimulatedAgent& agent) const { return members_.contains(&agent); }
  // Whether its first attempt was not refused.
  bool has_job_started() const { return last_epoch_.epoch > 1 || !start_steps_.empty(); }
  // Returns why the first job cannot continue now, or nothing if it can.
  std::optional<std::string> find_obstacle() const;
  // Whether `hosts` can decode each checkpoint that a recovery may have to choose.
  bool can_decode(const std::set<int>& hosts) const;
  // Whether `hosts` have the record of a confirmed checkpoint that a later start without evidence of it has skipped.
  bool has_skipped_checkpoint(const std::set<int>& hosts) const;
  bool was_recently_disturbed() const;

 private:
  bool has_evidence(const Roster& roster) const;
  bool can_decode_on_node_count(const std::set<CheckpointId>& ids, const std::set<int>& hosts,
                                int first_removable_host) const;
  std::map<int, int> list_usable_slots() const;
  int count_voters(const std::map<int, int>& slots) const;

  Cluster& cluster_;
  HostDisks& disks_;

  std::map<std::int64_t, std::set<int>> submitted_ranks_;  // by step
  std::int64_t confirmed_step_ = 0;                        // or resumed from; 0 is no checkpoint
  CheckpointId confirmed_id_;
  std::optional<CheckpointId> shown_id_;  // the confirmed one, if a host of the resumed job had its record
  std::set<CheckpointId> skipped_ids_;
  std::map<std::uint64_t, std::size_t> start_indices_;  // into start_steps_, by attempt id
  std::vector<std::int64_t> start_steps_;
  // By step, when each agent learned of its checkpoint.
  std::map<std::int64_t, std::map<const SimulatedAgent*, TimePoint>> knowledge_times_;

  membership::VoterId last_epoch_;
  TimePoint epoch_start_time_;
  std::map<const SimulatedAgent*, int> members_;     // their member indices
  std::set<const SimulatedAgent*> admitted_agents_;  // to any epoch
  TimePoint first_ballot_time_ = TimePoint::max();
  int node_count_ = cluster_.config.node_count;
  int member_count_ = cluster_.get_slot_count();
  membership::Vote highest_vote_;  // of the last epoch, by its accepted ballot
  bool is_epoch_refused_ = false;
  bool were_files_lost_ = false;  // on all hosts, after the refusal of the last epoch

  std::map<int, int> returning_slots_;  // by host, of the reruns that are scheduled
  std::set<int> lost_hosts_;
  int retry_count_ = 0;  // an upper bound on the restarts that count against --max-restarts
  TimePoint disturbance_end_time_ = TimePoint::min();
  TimePoint loss_time_ = TimePoint::min();
};

}  // namespace libra::simulation
