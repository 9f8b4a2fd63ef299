#include "agent/attempt.h"

#include <algorithm>

#include "agent/host_sharing.h"

namespace libra {
namespace {

LinkSetConfig create_link_config(Listener& listener, const Roster& roster, int node_index) {
  LinkSetConfig links{&listener, {.job_id = roster.job_id, .epoch = roster.epoch}, node_index};
  for (const Member& member : roster.nodes) links.node_addresses.push_back(resolve_address(member.address));
  return links;
}

NodeConfiguration create_node_configuration(const JobDescription& job, const Roster& roster, int node_index) {
  const HostSharing host = compute_host_sharing(roster, job.placement, node_index);
  return {.placement = job.placement,
          .node_index = node_index,
          .host_process_count = host.rank_count + host.node_count,
          .host_rank_count = host.rank_count,
          .is_strict_send = job.is_strict_send,
          .has_checkpoint_directory = !job.checkpoint_directory.empty(),
          .is_profiled = job.is_profiled(),
          .network_mode = job.network_mode,
          .heartbeat_interval_ms = select_heartbeat_interval_ms(job.failure_timeout_s)};
}

}  // namespace

Attempt::Attempt(const AgentContext& agent, Roster roster, int node_index)
    : agent_(agent),
      roster_(std::move(roster)),
      profiler_(agent.first_attempt_time),
      links_(create_link_config(agent.listener, roster_, node_index)),
      segment_(NodeSegment::create(create_node_configuration(agent.job, roster_, node_index))),
      link_broker_(agent.loop, segment_, links_),
      early_exit_detector_(
          agent.loop, segment_,
          [this](const StopCause& cause) { agent_.membership.broadcast_notice(encode(Notice(cause))); },
          [this](const StopCause& cause) { agent_.membership.report_cause(cause); }),
      ranks_(agent.loop, agent.job, roster_, segment_, agent.processes, create_rank_handlers()),
      deadlock_service_(agent.loop, segment_, links_, create_deadlock_handlers()) {
  if (roster_.nodes.size() > 1) router_.emplace(segment_, links_);
  if (agent_.checkpoint_service == nullptr) {
    ranks_.start_ranks();
  } else {
    agent_.checkpoint_service->prepare_attempt(links_, agent_.job.placement);
  }
}

Attempt::~Attempt() { end_storage_attempt(); }

RankSupervisor::Handlers Attempt::create_rank_handlers() {
  return {.on_cause = [this](StopCause cause) { agent_.membership.report_cause(std::move(cause)); },
          .on_early_exit = [this](const StopCause& cause) { early_exit_detector_.handle_local_exit(cause); },
          .on_message = std::bind_front(&Attempt::handle_rank_message, this),
          .on_ended = std::bind_front(&Attempt::handle_ranks_ended, this)};
}

DeadlockService::Handlers Attempt::create_deadlock_handlers() {
  return {.on_query =
              [this](int local_index, ByteView body) {
                ranks_.send_message(local_index, {ControlService::kDeadlock, Bytes(body.begin(), body.end())});
              },
          .on_deadlock = [this] { agent_.membership.report_deadlock(); },
          .on_diagnostic = agent_.print_diagnostic};
}

// After an interrupt the program may still save a checkpoint within the grace period.
void Attempt::stop(const StopCause& cause) {
  if (cause.kind == StopKind::kFailure) end_storage_attempt();
  ranks_.stop_ranks(cause);
}

std::vector<int> Attempt::list_linked_nodes() const {
  if (!router_) return {};
  std::set<int> nodes;
  if (agent_.checkpoint_service != nullptr) nodes = agent_.checkpoint_service->get_linked_nodes();
  std::ranges::copy(router_->list_linked_nodes(), std::inserter(nodes, nodes.end()));
  std::ranges::copy(deadlock_service_.list_linked_nodes(), std::inserter(nodes, nodes.end()));
  return {nodes.begin(), nodes.end()};
}

void Attempt::handle_storage_prepared(const AttemptPreparation& preparation) {
  if (preparation.checkpoint) announce_checkpoint(*preparation.checkpoint);
  if (preparation.error.empty()) return ranks_.start_ranks();
  agent_.membership.report_cause({StopKind::kInterrupt, 1, preparation.error});
}

void Attempt::handle_checkpoint_confirmed(const CheckpointSummary& checkpoint) {
  has_new_checkpoint_ = true;
  profiler_.handle_checkpoint_confirmed();
  announce_checkpoint(checkpoint);
}

// Spares can outlive every node that knows the checkpoint, and must not then start from an older one or from none.
void Attempt::announce_checkpoint(const CheckpointSummary& checkpoint) const {
  if (links_.node_index != 0 || agent_.job.spare_count == 0) return;
  agent_.membership.broadcast_notice(encode(Notice(checkpoint)));
}

void Attempt::handle_rank_message(int local_index, ControlMessage message) {
  if (message.service == ControlService::kLink)
    return link_broker_.add_rank(local_index, std::move(message.attachment));
  if (message.service == ControlService::kDeadlock)
    return deadlock_service_.handle_rank_message(local_index, message.body);
  if (message.service == ControlService::kCheckpoint && agent_.checkpoint_service != nullptr) {
    agent_.checkpoint_service->handle_rank_message(local_index, std::move(message));
  }
}

void Attempt::handle_ranks_ended(AttemptResult result) {
  result.has_new_checkpoint = has_new_checkpoint_;
  if (agent_.job.is_profiled()) result.profile = profiler_.create_profile(segment_, get_host_name());
  agent_.membership.handle_attempt_ended(std::move(result));
}

void Attempt::end_storage_attempt() const {
  if (agent_.checkpoint_service != nullptr) agent_.checkpoint_service->end_attempt();
}

}  // namespace libra
