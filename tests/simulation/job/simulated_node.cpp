#include "simulation/job/simulated_node.h"

#include "membership/logical_placement.h"
#include "simulation/job/simulated_job.h"
#include "storage/disk_error_policy.h"

namespace libra::simulation {
namespace {

constexpr Duration kRetryInterval = 400ms;

// The size and the bytes differ between steps and ranks, and some shards are empty.
Bytes create_shard(std::int64_t step, int rank) {
  Bytes shard((step + rank) % 5 * 25);
  for (std::size_t index = 0; index < shard.size(); ++index)
    shard[index] = static_cast<std::byte>(step * 31 + index * (rank + 1));
  return shard;
}

}  // namespace

SimulatedNode::SimulatedNode(SimulatedJob& job, SimulatedAgent& agent, storage::NodeOptions options,
                             storage::AgentCache& cache, const std::map<int, SimulatedNode*>& peers,
                             std::int64_t first_step)
    : job_(job),
      agent_(agent),
      peers_(peers),
      node_({job.disks.get_disk(agent.host), *this, *this, std::move(options)}, cache),
      first_step_(first_step) {
  post_task([this] {
    const auto handle_repair = [this](const storage::Outcome& failure) {
      if (failure) handle_disk_errors(*failure, false);
      if (has_recovered_ && is_image_split()) request_other_placement();
    };
    node_.start_recovery({}, {std::bind_front(&SimulatedNode::handle_recovery, this), handle_repair});
  });
}

void SimulatedNode::start_ranks() {
  job_.model.check_start(agent_, node_.get_checkpoint());
  if (get_record().roster.move) job_.on_moved_rank_start(*this);
  if (node_.get_checkpoint() && !get_record().roster.move) check_shards();
  if (job_.config.should_repeat_step && node_.get_checkpoint()) first_step_ = node_.get_checkpoint()->step;
  schedule_event(job_.config.save_interval, [this] { start_save(); });
}

bool SimulatedNode::has_finished() const { return save_count_ == job_.config.save_count && !node_.is_repairing(); }

bool SimulatedNode::can_freeze() const {
  return is_active() && !agent_.is_paused() && agent_.can_ranks_run() && !is_saving_;
}

Phase SimulatedNode::get_phase() const {
  if (node_.is_repairing()) return Phase::kRepair;
  return has_recovered_ ? Phase::kSave : Phase::kRecovery;
}

void SimulatedNode::send_message(int node_index, ByteView header, ByteView payload) {
  std::deque<Bytes>& messages = unsent_messages_[node_index];
  codec::write_bytes(messages.emplace_back(header.begin(), header.end()), payload);
  if (messages.size() == 1) schedule_event(draw_delay(), [=, this] { deliver_next_message(node_index); });
}

void SimulatedNode::post_task(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  schedule_event(draw_delay(), [this] {
    const std::function<void()> next_task = std::move(tasks_.front());
    tasks_.pop_front();
    next_task();
  });
}

bool SimulatedNode::is_active() const {
  return agent_.has_ranks() && agent_.attempts.size() == attempt_index_ + 1 && !agent_.attempts.back().cause;
}

Duration SimulatedNode::draw_delay() const {
  return job_.cluster.scheduler.draw_duration(Duration::zero(), job_.config.max_storage_delay);
}

void SimulatedNode::schedule_event(Duration delay, std::function<void()> event) {
  job_.cluster.scheduler.schedule(delay, [this, event = std::move(event)]() mutable { run_event(std::move(event)); });
}

void SimulatedNode::run_event(std::function<void()> event) {
  agent_.post_event([this, event = std::move(event)](Membership&) {
    if (is_active()) job_.run_on_node(*this, event);
  });
}

void SimulatedNode::deliver_next_message(int node_index) {
  const auto deliver_after = [=, this](Duration delay) {
    schedule_event(delay, [=, this] { deliver_next_message(node_index); });
  };
  if (!peers_.contains(node_index)) return deliver_after(10 * draw_delay() + 20ms);
  SimulatedNode& peer = *peers_.at(node_index);
  const simulation::Network& network = job_.cluster.network;
  if (network.is_cut(agent_.host, peer.agent_.host) || network.is_cut(peer.agent_.host, agent_.host))
    return deliver_after(kRetryInterval);
  std::deque<Bytes>& messages = unsent_messages_[node_index];
  Bytes message = std::move(messages.front());
  messages.pop_front();
  if (!messages.empty()) deliver_after(draw_delay());
  peer.run_event([&peer, source = node_.get_options().node_index, message = std::move(message)] {
    peer.node_.handle_peer_message(source, message);
  });
}

void SimulatedNode::handle_recovery(const std::optional<storage::Refusal>& refusal) {
  if (refusal) {
    if (handle_disk_errors(refusal->failure, true)) return;
    if (get_record().roster.move) return reverse_move(refusal->failure.text);
    if (refusal->incomplete_nodes) job_.model.record_refusal();
    const StopKind kind = refusal->incomplete_nodes ? StopKind::kFailure : StopKind::kInterrupt;
    return report_cause({kind, 1, refusal->failure.text, {}, refusal->incomplete_nodes});
  }
  has_recovered_ = true;
  if (node_.get_checkpoint()) report_checkpoint();
  // No rank runs until all nodes are restored.
  if (const auto& move = get_record().roster.move;
      move && !move->is_reversed() && job_.refused_move_ids.contains(move->id))
    return node_.get_options().node_index == std::ssize(get_record().roster.nodes) - 1
               ? reverse_move("a restorer has refused")
               : void();
  if (is_image_split()) return node_.is_repairing() ? void() : request_other_placement();
  if (is_active()) agent_.finish_preparation();
}

bool SimulatedNode::is_image_split() const {
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  return checkpoint && checkpoint->is_image &&
         !membership::are_nodes_whole(Placement(checkpoint->mapping_rank_counts), node_.get_options().placement);
}

// Membership must use the nodes of every image that it knows.
void SimulatedNode::request_other_placement() {
  require(!agent_.attempts[attempt_index_].roster.checkpoint.image_nodes, "a plan splits a node of its image");
  report_cause({.text = "the placement splits a node", .failure_kind = FailureKind::kPlanned});
}

void SimulatedNode::reverse_move(const std::string& error_text) {
  StopCause cause{.text = error_text, .failure_kind = FailureKind::kPlanned, .move = get_record().roster.move};
  if (cause.move->is_reversed()) {
    job_.model.record_retries(1);
    return report_cause({.text = error_text});
  }
  cause.move->error_text = error_text;
  report_cause(cause);
}

bool SimulatedNode::handle_disk_errors(const storage::Failure& failure, bool is_recovery) {
  const Roster& roster = agent_.attempts[attempt_index_].roster;
  const storage::DiskErrorPolicy policy{true, roster.epoch == 1, roster.placement.get_node_count(),
                                        agent_.options.spare_count};
  const std::map<int, storage::DiskError> errors = policy.list_failed_disks(failure, is_recovery);
  if (errors.empty()) return false;
  if (errors.contains(node_.get_options().get_node_number())) {
    agent_.has_disk_failed = true;
    report_cause({StopKind::kFailure, 1, format_text("the disk of host {} returns errors", agent_.host)});
  }
  return true;
}

void SimulatedNode::start_save() {
  if (!agent_.can_ranks_run() || get_record().frozen_move_id != 0)
    return schedule_event(kRetryInterval, [this] { start_save(); });
  is_saving_ = true;
  const std::int64_t step = first_step_ + save_count_;
  const storage::NodeOptions& options = node_.get_options();
  std::vector<storage::RankShard> shards;
  for (int index = 0; index < options.placement.get_local_rank_count(options.node_index); ++index) {
    const int rank = options.placement.get_first_rank(options.node_index) + index;
    const Bytes shard = create_shard(step, rank);
    shards.push_back({{.step_ranks = {{step, rank}}, .is_image = job_.config.takes_images},
                      storage::create_memory_reader("state", shard),
                      shard.size()});
    job_.model.record_submission(step, rank);
  }
  node_.start_save(std::move(shards), std::bind_front(&SimulatedNode::handle_verdict, this));
}

// The program ignores a failed save.
void SimulatedNode::handle_verdict(const storage::SaveVerdict& verdict) {
  if (verdict.failure && handle_disk_errors(*verdict.failure, false)) return;
  is_saving_ = false;
  if (verdict.failure) {
    const bool is_taken_over =
        job_.is_taken_over(agent_) && verdict.failure->text.find("another job has resumed") != std::string::npos;
    require(is_taken_over || !verdict.failure->disk_errors.empty(),
            "a save fails without a disk error: " + verdict.failure->text);
  } else {
    if (agent_.can_ranks_run()) {
      job_.model.record_confirmation(*node_.get_checkpoint());
      check_shards();
    }
    report_checkpoint();
    job_.disks.take_snapshot(agent_.host);
  }
  if (++save_count_ < job_.config.save_count) schedule_event(job_.config.save_interval, [this] { start_save(); });
}

// The node must hold the exact bytes of its own ranks.
void SimulatedNode::check_shards() {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  const storage::NodeOptions& options = node_.get_options();
  for (int index = 0; index < options.placement.get_local_rank_count(options.node_index); ++index) {
    const int rank = options.placement.get_first_rank(options.node_index) + index;
    const std::string path = node_.get_store().get_shard_path(checkpoint.version, rank);
    const auto file = job_.disks.get_disk(agent_.host).open_file(path);
    Bytes shard(file->get_byte_count());
    file->read_bytes(0, shard);
    require(shard == create_shard(checkpoint.step, rank), path + " has wrong bytes");
  }
}

void SimulatedNode::report_checkpoint() {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  CheckpointSummary summary{checkpoint.version, checkpoint.step};
  if (checkpoint.is_image) summary.image_nodes.emplace(checkpoint.mapping_rank_counts);
  agent_.post_event([summary](Membership& membership) { membership.report_checkpoint(summary); });
}

void SimulatedNode::report_cause(const StopCause& cause) {
  agent_.post_event([cause](Membership& membership) { membership.report_cause(cause); });
}

}  // namespace libra::simulation
