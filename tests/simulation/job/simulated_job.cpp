#include "simulation/job/simulated_job.h"

#include "storage/host_scan.h"

namespace libra::simulation {
namespace {

constexpr std::uint32_t kBlockSize = 64;
constexpr std::int64_t kStepsPerAttempt = 100;

}  // namespace

SimulatedJob::SimulatedJob(const JobConfig& job_config, std::uint64_t seed)
    : config(job_config), cluster(config.cluster, seed), disks(cluster, config.is_disk_shared), model(cluster, disks) {
  cluster.scheduler.trace_event("{} nodes, {} spares, {} rendezvous hosts, redundancy {}, shared disk {}",
                                config.cluster.node_count, config.cluster.spare_count, config.cluster.rendezvous_count,
                                config.redundancy, config.is_disk_shared);
  cluster.workload = this;
  cluster.on_persist = std::bind_front(&SimulatedJob::handle_vote_write, this);
  disks.on_operation = std::bind_front(&SimulatedJob::handle_storage_operation, this);
  for (int slot = 0; slot < cluster.get_slot_count(); ++slot) start_agent(slot, slot);
  const auto have_all_joined = [this] {
    return std::ranges::all_of(cluster.agents, [this](const SimulatedAgent& agent) { return model.is_member(agent); });
  };
  require(cluster.scheduler.run_until(have_all_joined, 60s), "the job does not start");
}

bool SimulatedJob::run_to_end() {
  if (run_agents()) return true;
  record_give_up("no member has an outcome");
  require(obstacle_.has_value(), "the job could continue, but ends with: " + give_up_text_.value_or(""));
  return false;
}

bool SimulatedJob::resume() {
  cluster.scheduler.run_for(4s);  // a connection delivers no message of the ended job to a new process
  cluster.scheduler.run_until([this] { return !model.was_recently_disturbed(); }, 10min);
  start_mode_ = is_checkpoint_known_ ? StartMode::kResume : StartMode::kResumeOrStart;
  // A rendezvous host keeps its slot, since the command names it.
  for (int host = 0; host < config.cluster.rendezvous_count; ++host) last_hosts_[host] = host;
  std::set<int> hosts;
  for (const auto& [slot, host] : last_hosts_) hosts.insert(host);
  std::set<storage::SeriesId> series_ids;
  for (const auto& [id, files] : list_stored_files(disks, hosts)) series_ids.insert(id.first);
  const bool can_resume =
      model.can_decode(hosts) && series_ids.size() <= 1 && (model.get_confirmed_step() != 0 || !is_checkpoint_known_);
  for (const auto& [slot, host] : last_hosts_) {
    disks.set_error(host, std::nullopt);
    start_agent(host, slot);
  }
  std::optional<int> lost_host;
  if (resume_loss_index > 0) schedule_resume_loss(hosts, lost_host);
  const bool has_succeeded = run_agents();
  on_disk_operation = nullptr;
  if (has_succeeded) return true;
  if (lost_host) return resume();
  const std::string text = cluster.get_agent(0).outcome.value_or(JobOutcome()).text;
  if (can_resume && !rollback_.is_set() && is_step_required(hosts, text)) {
    rollback_.step = model.get_confirmed_step();
    return resume();
  }
  // Damaged records can leave it open whether the shards of a first save are a checkpoint.
  const bool is_undecidable = model.get_confirmed_step() == 0 && disks.has_had_fault() &&
                              text.find("pass --discard-checkpoints") != std::string::npos;
  require(!can_resume || is_undecidable, "the resume command fails with: " + text);
  return false;
}

void SimulatedJob::start_resume(StartMode mode, const std::set<int>& absent_slots, RollbackRequest rollback) {
  cluster.scheduler.run_for(4s);
  start_mode_ = mode;
  rollback_ = rollback;
  for (const auto& [slot, host] : last_hosts_) {
    if (!absent_slots.contains(slot)) start_agent(host, slot);
  }
}

void SimulatedJob::crash_rank(int host) {
  model.record_retries(1);
  cluster.crash_rank(host);
}

void SimulatedJob::kill_agent(int host) {
  model.record_host_loss(host);
  cluster.get_agent(host).kill();
}

void SimulatedJob::cut_power(int host, DiskDamage damage) {
  model.record_host_loss(host);
  if (damage == DiskDamage::kOld) model.record_disk_rollback();
  cluster.cut_power(host);
  disks.lose_power(host, damage);
}

void SimulatedJob::fail_disk(int host, ErrorClass error) {
  model.record_host_loss(host);
  cluster.scheduler.trace_event("the disk of host {} is {}", host, error == ErrorClass::kIo ? "unusable" : "full");
  disks.set_error(host, error);
}

void SimulatedJob::pause_agent(int host, Duration duration) {
  model.record_pause(host, duration);
  cluster.get_agent(host).pause(duration);
}

// Without a spare the same nodes restart, and fail again while the cut lasts.
void SimulatedJob::cut_between(const std::set<int>& sources, const std::set<int>& destinations, Duration duration) {
  model.record_retries(1 + static_cast<int>(duration / config.cluster.failure_timeout));
  model.record_disturbance(duration);
  cluster.cut_between(sources, destinations, duration);
}

void SimulatedJob::schedule_rerun(int host, int slot, Duration delay) {
  model.record_rerun(host, slot);
  last_hosts_[slot] = host;
  ++pending_rerun_count_;
  cluster.scheduler.schedule(delay, [=, this] {
    --pending_rerun_count_;
    if (!has_succeeded_) start_agent(host, slot);
  });
}

bool SimulatedJob::is_taken_over(const SimulatedAgent& agent) const {
  const AttemptRecord& attempt = agent.attempts.back();
  return disks.is_shared() && std::ranges::any_of(cluster.agents, [&](const SimulatedAgent& other) {
           return !other.attempts.empty() && other.attempts.back().roster.job_id != attempt.roster.job_id &&
                  other.attempts.back().start_time > attempt.start_time;
         });
}

void SimulatedJob::run_on_node(SimulatedNode& node, const std::function<void()>& event) {
  SimulatedNode* const outer_node = std::exchange(running_node_, &node);
  try {
    event();
  } catch (const Interruption&) {
    require(!node.get_agent().is_alive(), "a live agent is interrupted");
  }
  running_node_ = outer_node;
}

void SimulatedJob::prepare_attempt(SimulatedAgent& agent) {
  const AttemptRecord& record = agent.attempts.back();
  const Roster& roster = record.roster;
  Process& process = processes_[&agent];
  process.cache.confirmed_version = std::max(process.cache.confirmed_version, roster.checkpoint.version);
  const std::int64_t first_step = 1 + kStepsPerAttempt * std::ssize(attempts_);
  Attempt& attempt = attempts_.try_emplace(roster.plan_id, Attempt{first_step}).first->second;
  storage::NodeOptions options{.directory = kCheckpointDirectory,
                               .mode = start_mode_,
                               .job_id = roster.job_id,
                               .epoch = roster.epoch,
                               .node_index = record.node_index,
                               .placement = roster.placement,
                               .block_size = kBlockSize,
                               .redundancy = config.redundancy,
                               .node_number = roster.node_numbers[record.node_index],
                               .rollback = rollback_,
                               .resume_evidence = roster.resume_evidence};
  if (roster.move) {
    options.trusts_stored_files = true;
    options.logical_placement = roster.move->logical_nodes.value_or(agent.options.placement);
    options.continued_generations = roster.move->continued_generations;
  }
  process.node =
      &nodes_.emplace_back(*this, agent, std::move(options), process.cache, attempt.nodes, attempt.first_step);
  attempt.nodes[record.node_index] = process.node;
}

void SimulatedJob::handle_checkpoint(const SimulatedAgent& agent, const CheckpointSummary& checkpoint) {
  processes_[&agent].is_checkpoint_known = true;
  model.record_knowledge(agent, checkpoint.step);
}

void SimulatedJob::handle_members(SimulatedAgent& agent, const Roster& roster, const std::vector<Member>& spares) {
  Process& process = processes_[&agent];
  if (process.early_recovery != nullptr) std::exchange(process.early_recovery, nullptr)->stop();
  std::vector<Member> members = roster.nodes;
  members.insert(members.end(), spares.begin(), spares.end());
  const auto index =
      static_cast<int>(std::ranges::find(members, agent.options.address, &Member::address) - members.begin());
  if (index == std::ssize(members)) return;
  const bool is_node = index < std::ssize(roster.nodes);
  process.cache.early_directory =
      format_text("{}/{}/early-shards/{:x}", kCheckpointDirectory, storage::format_node_name(agent.options.slot),
                  members[index].incarnation);
  const storage::NodeOptions options{.directory = kCheckpointDirectory,
                                     .node_index = index,
                                     .placement = roster.placement,
                                     .redundancy = config.redundancy,
                                     .node_number = is_node ? roster.node_numbers[index] : agent.options.slot};
  const storage::EarlyRecovery::Queries queries{
      [&process, is_node] {
        return is_node && process.node != nullptr ? process.node->get_storage().get_checkpoint() : std::nullopt;
      },
      [](std::uint64_t) { return true; }};
  SimulatedEarlyRecovery::Peers& peers = early_peers_[roster.plan_id];
  peers[index] = process.early_recovery = &early_recoveries_.emplace_back(cluster, agent, disks.get_disk(agent.host),
                                                                          options, process.cache, queries, peers);
}

void SimulatedJob::handle_loss_prediction(const SimulatedAgent& agent, const LossPrediction& prediction) {
  if (SimulatedEarlyRecovery* recovery = processes_[&agent].early_recovery) recovery->handle_prediction(prediction);
}

void SimulatedJob::handle_job_end(SimulatedAgent& agent) {
  has_succeeded_ |= agent.outcome->exit_status == 0;
  const std::string& text = agent.outcome->text;
  require(agent.attempts.empty() || text.find("is already in use") == std::string::npos,
          "a replaced agent does not stand by: " + text);
  if (agent.outcome->exit_status == 0 || !model.is_member(agent)) return;
  const bool is_refused_start = !model.has_job_started();
  require(is_refused_start || text.ends_with(agent.format_resume_hint()),
          "the job ends without a resume command: " + text);
  is_checkpoint_known_ |= processes_[&agent].is_checkpoint_known;
  record_give_up(text);
}

// The two cases in which docs/checkpoints.md requires --resume-from although `hosts` can decode the checkpoint.
bool SimulatedJob::is_step_required(const std::set<int>& hosts, const std::string& refusal_text) {
  if (refusal_text.find("was confirmed, but a job without its disks") != std::string::npos)
    return model.has_skipped_checkpoint(hosts);
  return refusal_text.find("no node has an intact record of the last attempt") != std::string::npos &&
         is_last_attempt_corrupted(disks, hosts);
}

// The hosts have shown the job their records, so it must not start from an earlier step after losing one of them.
void SimulatedJob::schedule_resume_loss(const std::set<int>& hosts, std::optional<int>& lost_host) {
  model.record_resume(hosts);
  on_disk_operation = [this, &lost_host, index = std::exchange(resume_loss_index, 0)](SimulatedAgent& agent,
                                                                                      Phase phase) mutable {
    if (phase != Phase::kRecovery || --index != 0) return;
    lost_host = agent.host;
    cut_power(agent.host);
  };
}

void SimulatedJob::start_agent(int host, int slot) {
  JobOptions options = cluster.create_options(host, slot);
  if (start_mode_ != StartMode::kFresh) {
    options.stored_checkpoints = storage::scan_host_directory(disks.get_disk(host), kCheckpointDirectory, slot,
                                                              config.cluster.node_count, cluster.get_slot_count());
  }
  last_hosts_.try_emplace(slot, host);
  model.record_agent_start(host);
  cluster.start_agent(host, std::move(options));
}

void SimulatedJob::handle_vote_write(SimulatedAgent& agent) {
  model.record_vote(agent);
  cluster.scheduler.schedule(Duration::zero(), [this, &agent] {
    if (disks.get_error(agent.host) == ErrorClass::kIo && agent.attempts.empty()) agent.kill();
    if (on_disk_operation && agent.is_alive()) on_disk_operation(agent, Phase::kVote);
  });
}

void SimulatedJob::handle_storage_operation() {
  if (running_node_ == nullptr) return;
  SimulatedAgent& agent = running_node_->get_agent();
  if (on_disk_operation) on_disk_operation(agent, running_node_->get_phase());
  if (!agent.is_alive()) throw Interruption{};
}

void SimulatedJob::record_give_up(const std::string& text) {
  if (give_up_text_) return;
  give_up_text_ = text;
  obstacle_ = model.find_obstacle();
  cluster.scheduler.trace_event("obstacle: {}", obstacle_.value_or("none"));
}

bool SimulatedJob::run_agents() {
  do {
    cluster.scheduler.run_until([this] { return pending_rerun_count_ == 0; }, kForever);
    cluster.run_to_end();
  } while (pending_rerun_count_ > 0);
  return has_succeeded_;
}

}  // namespace libra::simulation
