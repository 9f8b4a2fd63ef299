#include "simulation/job/reference_model.h"

namespace libra::simulation {
namespace {

// Covers a ballot without faults, from the last status that its plan includes to the start of the ranks' recovery.
constexpr Duration kPlanningTime = 500ms;
// A fault may delay a restart for this long after its end.
constexpr Duration kSettlingTime = 15s;

}  // namespace

void ReferenceModel::record_confirmation(const storage::CommitRecord& checkpoint) {
  require(std::ssize(submitted_ranks_[checkpoint.step]) == checkpoint.get_rank_count(),
          format_text("step {} is used although not every rank has saved it", checkpoint.step));
  if (checkpoint.step < confirmed_step_ || checkpoint.version == confirmed_id_.second) return;
  cluster_.scheduler.trace_event("step {} is the checkpoint", checkpoint.step);
  confirmed_step_ = checkpoint.step;
  confirmed_id_ = {checkpoint.series, checkpoint.version};
}

void ReferenceModel::record_resume(const std::set<int>& hosts) {
  if (list_stored_files(disks_, hosts)[confirmed_id_].record) shown_id_ = confirmed_id_;
}

void ReferenceModel::record_knowledge(const SimulatedAgent& agent, std::int64_t step) {
  knowledge_times_[step].emplace(&agent, cluster_.scheduler.get_time());
}

void ReferenceModel::check_start(const SimulatedAgent& agent, const std::optional<storage::CommitRecord>& checkpoint) {
  const Roster& roster = agent.attempts.back().roster;
  const std::int64_t step = checkpoint ? checkpoint->step : 0;
  const auto [entry, is_first_node] = start_indices_.emplace(roster.plan_id, start_steps_.size());
  if (!is_first_node) return require(start_steps_[entry->second] == step, "one attempt starts from two steps");
  start_steps_.push_back(step);
  require(step >= confirmed_step_ || !has_evidence(roster),
          format_text("ranks start from step {} although step {} was confirmed", step, confirmed_step_));
  if (step < confirmed_step_) skipped_ids_.insert(confirmed_id_);
  confirmed_step_ = 0;
  confirmed_id_ = {};
  if (checkpoint) record_confirmation(*checkpoint);
}

// The job cannot foresee that DiskDamage::kOld restores files that no disk has now.
void ReferenceModel::record_disk_rollback() {
  if (!is_epoch_refused_ || confirmed_step_ == 0) return;
  std::set<int> hosts;
  for (const SimulatedAgent& agent : cluster_.agents) hosts.insert(agent.host);
  were_files_lost_ |= !list_stored_files(disks_, hosts)[confirmed_id_].can_decode();
}

bool ReferenceModel::has_skipped_checkpoint(const std::set<int>& hosts) const {
  return std::ranges::any_of(list_stored_files(disks_, hosts), [this](const auto& entry) {
    return entry.second.record && skipped_ids_.contains(entry.first);
  });
}

// Of the confirmed checkpoint: a record on a node's disk, or an agent that knows of it and can be asked.
bool ReferenceModel::has_evidence(const Roster& roster) const {
  std::set<int> hosts;
  TimePoint start_time = TimePoint::max();
  for (const Member& member : roster.nodes) hosts.insert(parse_host(member.address));
  for (const SimulatedAgent& agent : cluster_.agents) {
    if (!agent.attempts.empty() && agent.attempts.back().roster == roster)
      start_time = std::min(start_time, agent.attempts.back().start_time);
  }
  if (shown_id_ == confirmed_id_ || list_stored_files(disks_, hosts)[confirmed_id_].record) return true;
  if (!knowledge_times_.contains(confirmed_step_)) return false;
  const auto is_at_rendezvous = [&](const SimulatedAgent& agent) {
    return agent.is_alive() && agent.host < cluster_.config.rendezvous_count;
  };
  const bool is_connected =
      disturbance_end_time_ + kSettlingTime < start_time &&
      (roster.job_id == last_epoch_.job_id || std::ranges::any_of(cluster_.agents, is_at_rendezvous));
  return std::ranges::any_of(knowledge_times_.at(confirmed_step_), [&](const auto& entry) {
    const auto& [agent, time] = entry;
    return agent->is_alive() && time + kPlanningTime < start_time && (is_connected || hosts.contains(agent->host));
  });
}

// The accepted plan with the highest ballot is the chosen one.
void ReferenceModel::record_vote(const SimulatedAgent& agent) {
  const membership::Vote vote = decode_vote(cluster_.get_disk(agent.host).read());
  if (last_epoch_.job_id == 0) last_epoch_ = vote.voter;
  if (vote.voter.job_id != last_epoch_.job_id || vote.voter.epoch < last_epoch_.epoch) return;
  if (vote.voter.epoch > last_epoch_.epoch) {
    require(highest_vote_.accepted_plan.has_value(), "an epoch begins without an accepted plan");
    const membership::RestartPlan plan = *std::exchange(highest_vote_, {}).accepted_plan;
    node_count_ = cluster_.config.node_count - static_cast<int>(plan.hosts.vacant_node_numbers.size());
    member_count_ = node_count_ + static_cast<int>(plan.spares.size());
    last_epoch_ = vote.voter;
    epoch_start_time_ = cluster_.scheduler.get_time();
    members_.clear();
    is_epoch_refused_ = false;
    were_files_lost_ = false;
    first_ballot_time_ = TimePoint::max();
  }
  if (vote.promised_ballot == membership::Ballot()) {
    members_[&agent] = vote.voter.member_index;
    admitted_agents_.insert(&agent);
  } else {
    first_ballot_time_ = std::min(first_ballot_time_, cluster_.scheduler.get_time());
  }
  if (vote.accepted_ballot > highest_vote_.accepted_ballot) highest_vote_ = vote;
}

void ReferenceModel::record_disturbance(Duration duration) {
  disturbance_end_time_ = std::max(disturbance_end_time_, cluster_.scheduler.get_time() + duration);
}

void ReferenceModel::record_host_loss(int host) {
  loss_time_ = cluster_.scheduler.get_time();
  if (!lost_hosts_.insert(cluster_.get_agent(host).options.slot).second) ++retry_count_;
}

void ReferenceModel::record_pause(int host, Duration duration) {
  record_host_loss(host);
  record_disturbance(duration);
  // The nodes that remain without a majority name themselves as lost, and count if the others answer again.
  const auto is_remaining_node = [&](const auto& entry) {
    return entry.second < node_count_ && entry.first->is_alive() && entry.first->host != host;
  };
  if (2 * std::ranges::count_if(members_, is_remaining_node) >= node_count_) return;
  for (const auto& entry : members_) {
    if (is_remaining_node(entry)) lost_hosts_.insert(entry.first->options.slot);
  }
}

bool ReferenceModel::was_recently_disturbed() const {
  return disturbance_end_time_ + kSettlingTime > cluster_.scheduler.get_time();
}

std::optional<std::string> ReferenceModel::find_obstacle() const {
  const ClusterConfig& config = cluster_.config;
  const TimePoint now = cluster_.scheduler.get_time();
  if (retry_count_ > config.max_restarts) return "too many restarts";
  const bool is_unsettled =
      was_recently_disturbed() || !returning_slots_.empty() || loss_time_ + 3 * kSettlingTime > now;
  if (is_unsettled && now - epoch_start_time_ >= config.restart_timeout) return "a fault at the restart timeout";
  if (std::ranges::none_of(members_, [](const auto& entry) { return entry.first->is_alive(); })) return "no member";
  if (highest_vote_.accepted_plan && loss_time_ >= first_ballot_time_) return "no member of the accepted plan";

  const std::map<int, int> slots = list_usable_slots();
  if (2 * count_voters(slots) <= member_count_) return "no majority";
  const auto is_usable_node = [&](const auto& entry) {
    return entry.second < node_count_ && slots.contains(entry.first->host);
  };
  // Spares cannot tell the loss of all nodes from a partition.
  if (std::ranges::none_of(members_, is_usable_node)) return "no node";
  // The only node has no lease, and a new kernel without its vote record may be another host with its IP address.
  const auto has_lost_vote_of_only_node = [&](const auto& entry) {
    const auto& [agent, index] = entry;
    return node_count_ == 1 && index == 0 && !agent->is_alive() && cluster_.has_lost_power_since_start(*agent) &&
           decode_vote(cluster_.get_disk(agent->host).read()).voter !=
               membership::VoterId{last_epoch_.job_id, last_epoch_.epoch, index};
  };
  if (std::ranges::any_of(members_, has_lost_vote_of_only_node)) return "no proof of the only node's exit";

  std::set<int> hosts;
  std::set<int> distinct_slots;
  int faulty_disk_count = 0;
  for (const auto& [host, slot] : slots) {
    if (disks_.get_error(host)) {
      ++faulty_disk_count;
    } else {
      hosts.insert(host);
      distinct_slots.insert(slot);
    }
  }
  if (faulty_disk_count > std::max(config.spare_count, has_job_started() ? node_count_ / 2 : 0))
    return "too many faulty disks";
  const int ranks_per_host = config.should_restart_on_survivors ? config.max_ranks_per_host : config.ranks_per_node;
  if (std::ssize(distinct_slots) * ranks_per_host < config.node_count * config.ranks_per_node) return "too few hosts";
  if (were_files_lost_ || !can_decode(hosts)) return "too few files";
  return std::nullopt;
}

// A later save with a commit record may have been confirmed, for all that the nodes know.
bool ReferenceModel::can_decode(const std::set<int>& hosts) const {
  std::set<CheckpointId> ids;
  if (confirmed_step_ != 0) ids.insert(confirmed_id_);
  for (const auto& [id, files] : list_stored_files(disks_, hosts)) {
    if (id.second > confirmed_id_.second && (files.record || files.has_corrupted_record)) ids.insert(id);
  }
  return can_decode_on_node_count(ids, hosts, 0);
}

// Only the disks of one attempt's nodes are read together.
bool ReferenceModel::can_decode_on_node_count(const std::set<CheckpointId>& ids, const std::set<int>& hosts,
                                              int first_removable_host) const {
  std::map<CheckpointId, StoredFiles> checkpoints = list_stored_files(disks_, hosts);
  if (!std::ranges::all_of(ids, [&](const CheckpointId& id) { return checkpoints[id].can_decode(); })) return false;
  if (std::ssize(hosts) <= cluster_.config.node_count || disks_.is_shared()) return true;
  return std::any_of(hosts.lower_bound(first_removable_host), hosts.end(), [&](int host) {
    std::set<int> subset = hosts;
    subset.erase(host);
    return can_decode_on_node_count(ids, subset, host + 1);
  });
}

// By host. A rerun finds the job only through a rendezvous host, and is rejected while another process has its slot.
std::map<int, int> ReferenceModel::list_usable_slots() const {
  std::map<int, int> slots = returning_slots_;
  for (const SimulatedAgent& agent : cluster_.agents) {
    if (agent.is_alive()) slots[agent.host] = agent.options.slot;
  }
  std::map<int, int> process_counts;  // by slot
  for (const auto& [host, slot] : slots) ++process_counts[slot];
  std::erase_if(slots, [&](const auto& entry) {
    const auto& [host, slot] = entry;
    return process_counts[slot] > 1 && (is_returning(host) || !admitted_agents_.contains(&cluster_.get_agent(host)));
  });
  if (!slots.empty() && slots.begin()->first < cluster_.config.rendezvous_count) return slots;
  std::erase_if(slots, [this](const auto& entry) {
    return is_returning(entry.first) || !is_member(cluster_.get_agent(entry.first));
  });
  return slots;
}

// A member votes through its own process, or through a rerun on its host that finds its record.
int ReferenceModel::count_voters(const std::map<int, int>& slots) const {
  return static_cast<int>(std::ranges::count_if(members_, [&](const auto& entry) {
    const auto& [agent, index] = entry;
    if (!slots.contains(agent->host) || disks_.get_error(agent->host)) return false;
    const membership::VoterId voter{last_epoch_.job_id, last_epoch_.epoch, index};
    return agent->is_alive() || decode_vote(cluster_.get_disk(agent->host).read()).voter == voter;
  }));
}

}  // namespace libra::simulation
