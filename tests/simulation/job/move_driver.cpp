#include "simulation/job/move_driver.h"

#include "membership/view.h"

namespace libra::simulation {
namespace {

void copy_files(storage::Disk& source, storage::Disk& destination, const std::string& directory) {
  for (std::size_t end = 0; end != std::string::npos;) {
    const std::size_t parent_end = std::exchange(end, directory.find('/', end + 1));
    destination.create_directory(directory.substr(0, end));
    if (parent_end > 0) destination.sync_directory(directory.substr(0, parent_end));
  }
  for (const std::string& name : source.list_directory(directory)) {
    const std::string path = storage::join_path(directory, name);
    Bytes bytes;
    const storage::Outcome failure = storage::capture_failure([&] {
      const auto file = source.open_file(path);
      bytes.resize(file->get_byte_count());
      file->read_bytes(0, bytes);
    });
    if (!failure) destination.write_file(path, bytes, storage::Durability::kDurable);
  }
  destination.sync_directory(directory);
}

}  // namespace

MoveDriver::MoveDriver(SimulatedJob& job, Coverage& coverage, int move_count, FreezeHandler on_freeze)
    : job_(job),
      random_(job.cluster.scheduler),
      coverage_(coverage),
      remaining_count_(move_count),
      on_freeze_(std::move(on_freeze)) {
  job.on_moved_rank_start = std::bind_front(&MoveDriver::handle_rank_start, this);
  schedule_move();
}

void MoveDriver::schedule_move() {
  if (remaining_count_ > 0 && !job_.has_given_up() && !job_.cluster.has_completed_attempt())
    random_.schedule(random_.draw_duration(0s, 2 * job_.config.save_interval), [this] { start_move(); });
}

SimulatedNode* MoveDriver::find_leader() const {
  for (const SimulatedAgent& agent : job_.cluster.agents) {
    SimulatedNode* node = job_.find_node(agent);
    if (node == nullptr || node->get_record().node_index != 0) continue;
    const auto can_freeze = [](const auto& peer) { return peer.second->can_freeze() && !peer.second->has_finished(); };
    if (std::ranges::count_if(node->get_peers(), can_freeze) == std::ssize(node->get_record().roster.nodes))
      return node;
  }
  return nullptr;
}

void MoveDriver::start_move() {
  SimulatedNode* leader = find_leader();
  if (leader != nullptr && !leader->get_storage().is_checkpoint_incomplete()) remove_drained_hosts(false);
  const std::optional<Move> move = leader != nullptr ? plan_move(*leader) : std::nullopt;
  if (!move) return schedule_move();
  --remaining_count_;
  random_.trace_event("freeze: {}", move->text);
  leaders_[move->id] = leader;
  if (random_.draw_chance(0.15)) job_.refused_move_ids.insert(move->id);
  for (const auto& [index, node] : leader->get_peers()) node->get_record().frozen_move_id = move->id;
  const bool has_copied = copy_checkpoint_files(*leader, *move);
  const Duration transfer_time = random_.draw_duration(0s, 100ms);
  random_.schedule(transfer_time, [=, this] { finish_transfer(*leader, *move, has_copied); });
  std::vector<int> hosts;
  for (const HostChange* change : {&move->change, &move->reversal}) {
    for (const auto& [number, member] : change->replacements) hosts.push_back(parse_host(member.address));
  }
  on_freeze_(hosts, transfer_time);
}

// In a job without images the ranks of each host form one node at every restart.
std::optional<Move> MoveDriver::plan_move(SimulatedNode& leader) {
  const Roster& roster = leader.get_record().roster;
  MoveRequest request{.is_drain = random_.draw_chance(0.6)};
  for (int count = random_.draw_integer(0, 3); count > 0; --count)
    request.hosts.push_back({roster.nodes[random_.draw_integer(0, static_cast<int>(roster.nodes.size()) - 1)]});
  MoveConditions conditions{roster.checkpoint.image_nodes.value_or(roster.placement)};
  if (roster.move) conditions.logical_nodes = roster.move->logical_nodes.value_or(leader.get_agent().options.placement);
  if (const auto& checkpoint = leader.get_storage().get_checkpoint(); checkpoint && checkpoint->is_image)
    conditions.logical_nodes = Placement(checkpoint->mapping_rank_counts);
  std::optional<Move> move;
  if (!request.is_drain && (leader.get_storage().is_repairing() || leader.get_storage().is_checkpoint_incomplete()))
    return move;
  leader.get_agent().post_event([&](Membership& membership) {
    for (const Member& standby : membership.list_standbys()) {
      if (find_reachable_agent(standby, leader.get_agent().host) != nullptr)
        conditions.responsive_incarnations.insert(standby.incarnation);
    }
    if (storage::capture_failure([&] { move = membership.plan_move(request, conditions); })) ++coverage_["refusal"];
  });
  return move;
}

bool MoveDriver::copy_checkpoint_files(SimulatedNode& leader, const Move& move) {
  const Roster& roster = leader.get_record().roster;
  const Roster next = membership::apply_host_change(roster, move.change, leader.get_agent().options.placement);
  if (job_.disks.is_shared() || !leader.get_storage().get_checkpoint()) return true;
  // As in MoveLeader::select_optional_senders.
  int omission_count = leader.get_storage().get_tolerated_loss_count() - 1;
  if (!move.drained_incarnations.empty())
    omission_count = leader.get_storage().get_checkpoint()->is_image ? static_cast<int>(roster.nodes.size()) : 0;
  if (random_.draw_chance(0.7)) omission_count = 0;
  return !storage::capture_failure([&] {
    for (const auto& [index, node] : leader.get_peers()) {
      if (std::ranges::count(next.nodes, roster.nodes[index]) > 0) continue;
      if (omission_count-- > 0) {
        ++coverage_["omitted files"];
        continue;
      }
      const Member& receiver = next.nodes[next.placement.get_node_index(roster.placement.get_first_rank(index))];
      storage::NodeStore& store = node->get_storage().get_store();
      for (const std::string& directory :
           {store.get_attempt_path(), store.get_version_path(node->get_storage().get_checkpoint()->version)})
        copy_files(job_.disks.get_disk(node->get_agent().host), job_.disks.get_disk(parse_host(receiver.address)),
                   directory);
    }
  });
}

// The last votes were cast a moment ago, so a host may have failed since.
void MoveDriver::finish_transfer(SimulatedNode& leader, Move move, bool has_copied) {
  schedule_move();
  if (!has_copied) {
    ++coverage_["failed transfer"];
    for (const auto& [index, node] : leader.get_peers()) node->get_record().frozen_move_id = 0;
    return;
  }
  const std::optional<Move>& previous_move = leader.get_record().roster.move;
  if (previous_move) move.continued_generations = previous_move->continued_generations;
  move.continued_generations.insert(leader.get_storage().get_store().get_attempt().generation);
  leader.get_agent().post_event([&leader, move](Membership& membership) {
    if (&leader.get_record() == &leader.get_agent().attempts.back())
      membership.report_cause({.text = move.text, .failure_kind = FailureKind::kPlanned, .move = move});
  });
}

void MoveDriver::handle_rank_start(const SimulatedNode& node) {
  const Roster& roster = node.get_record().roster;
  const Move& move = *roster.move;
  for (const auto& [index, old_node] : leaders_.at(move.id)->get_peers()) {
    const AttemptRecord& record = old_node->get_record();
    require(record.has_ended && record.frozen_move_id == move.id,
            format_text("ranks continue from a move although those of node {} have run since", index));
  }
  const auto [entry, is_first] = started_epochs_.emplace(move.id, roster.epoch);
  require(entry->second == roster.epoch, "ranks continue from one move twice");
  if (!is_first) return;
  ++coverage_[move.is_reversed() ? "reversal: " + move.error_text.substr(0, move.error_text.find(':')) : "move"];
  if (move.is_reversed()) return;
  if (move.change.vacant_node_numbers.size() > move.reversal.vacant_node_numbers.size())
    ++coverage_["move to survivors"];
  if (move.change.vacant_node_numbers.size() < move.reversal.vacant_node_numbers.size())
    ++coverage_["move from survivors"];
  if (node.get_storage().is_checkpoint_incomplete()) ++coverage_["incomplete checkpoint"];
  for (const auto& [number, member] : move.reversal.replacements) {
    if (move.drained_incarnations.contains(member.incarnation)) drained_hosts_.push_back(member);
  }
  // A provider takes a host when its notice ends, whether or not the job has dismissed it.
  const bool are_disks_needed = node.get_storage().is_checkpoint_incomplete();
  if (!are_disks_needed || random_.draw_chance(0.5)) remove_drained_hosts(are_disks_needed);
}

// A host that has been recalled for its files stays.
void MoveDriver::remove_drained_hosts(bool are_disks_needed) {
  for (const Member& member : std::exchange(drained_hosts_, {})) {
    SimulatedAgent* agent = find_reachable_agent(member, parse_host(member.address));
    const SimulatedNode* node = agent != nullptr ? job_.find_node(*agent) : nullptr;
    if (agent == nullptr || (node != nullptr && !node->get_record().has_ended)) continue;
    if (are_disks_needed) ++coverage_["removal of a needed disk"];
    are_disks_needed ? job_.cut_power(agent->host, DiskDamage::kEmpty) : agent->kill();
  }
}

SimulatedAgent* MoveDriver::find_reachable_agent(const Member& member, int source_host) const {
  SimulatedAgent& agent = job_.cluster.get_agent(parse_host(member.address));
  const Network& network = job_.cluster.network;
  const bool is_reachable = agent.is_alive() && !agent.is_paused() && agent.options.address == member.address &&
                            !network.is_cut(source_host, agent.host) && !network.is_cut(agent.host, source_host);
  return is_reachable ? &agent : nullptr;
}

}  // namespace libra::simulation
