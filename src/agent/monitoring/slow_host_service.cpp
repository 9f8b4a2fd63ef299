#include "agent/monitoring/slow_host_service.h"

#include <algorithm>

#include "balance/speed_probe.h"
#include "process/process_files.h"

namespace libra {
namespace {

constexpr Duration kRefusalWarningDelay = std::chrono::seconds(5);

std::string format_loads(const RecentLoads& loads) {
  std::string text;
  for (const NodeShare& node : loads.busiest_nodes) text += format_text(" {}:{}", node.node_index, node.busy_percent);
  return text;
}

}  // namespace

SlowHostService::SlowHostService(EventLoop& loop, const JobDescription& job, MoveService& moves, Handlers handlers)
    : loop_(loop), job_(job), moves_(moves), handlers_(std::move(handlers)) {}

void SlowHostService::handle_notice(const SpeedNotice& notice) {
  if (const auto* request = std::get_if<SpeedRequest>(&notice)) return start_measurement(*request);
  const auto& reply = std::get<SpeedReply>(notice);
  record_event("reply", format_text("{} {:.0f}", reply.incarnation, reply.speed.speed));
  policy_.record_speed(reply.incarnation, reply.speed);
}

// A spare that gets a node needs its cores.
void SlowHostService::start_node(NodeHandlers handlers) {
  measurement_thread_.request_stop();
  node_ = std::move(handlers);
}

// A host that cannot measure does not answer, and so is neither left nor chosen.
void SlowHostService::start_measurement(const SpeedRequest& request) {
  if (is_measuring_) return;
  SpeedProbeOptions options{kSpeedMeasurementDuration, request.rank_count, {}, [](pid_t pid) {
                              return read_process_status(pid).state == 'R';
                            }};
  if (node_) options.rank_pids = node_->list_rank_pids();
  if (options.rank_pids.empty() != request.is_for_spare) return;
  const auto measure = [this, options, sender = request.sender](const std::stop_token& stop) {
    HostSpeed speed{.hardware_id = read_hardware_id()};
    SpeedFactors factors;
    try {
      factors = measure_host_speed(options, stop);
    } catch (const std::exception&) {
      factors = {};
    }
    speed.speed = factors.compute_speed();
    is_measuring_ = false;
    loop_.post([this, sender, speed, factors] {
      record_event("speed",
                   format_text("{} kernel={:.0f} running={:.2f} granted={:.2f}", handlers_.get_own_member().incarnation,
                               factors.kernel_rate, factors.running_share, factors.granted_share));
      handlers_.send_notice(sender, SpeedReply{handlers_.get_own_member().incarnation, speed});
    });
  };
  try {
    is_measuring_ = true;
    measurement_thread_ = std::jthread(measure);
  } catch (const std::system_error&) {
    is_measuring_ = false;
  }
}

void SlowHostService::check_loads(const RecentLoads& loads) {
  if (!node_ || is_move_pending_ || loads.node_counts.empty()) return;
  if (moves_.get_roster().epoch != policy_epoch_) adopt_roster(moves_.get_roster());
  report_refusal();
  std::vector<HostId> spares;
  if (job_.slow_host_mode == SlowHostMode::kMove && !job_.checkpoint_directory.empty() && job_.max_restarts > 0 &&
      !moves_.is_busy())
    std::ranges::transform(moves_.get_spares(), std::back_inserter(spares), &Member::incarnation);
  record_event("loads", format_loads(loads));
  const SlowHostActions actions = policy_.check_loads(loads, spares, Clock::now());
  for (const HostId host : actions.hosts_to_measure) request_speed(host);
  for (const SlowHost& slow_host : actions.hosts_to_name) {
    const SlowHostProfile host = describe_host(slow_host);
    handlers_.print_diagnostic(
        format_text("warning: the host of node {} ({}) has {:.0f}% of the others' speed, and the job waits for it",
                    host.node_number, host.host_name, 100 * host.relative_speed));
    if (node_) node_->on_slow_host(host);
  }
  if (!actions.moves.empty()) request_moves(actions.moves);
}

// The inputs and the decisions of the policy, with their Unix time.
void SlowHostService::record_event(const char* event, const std::string& value) const {
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  handlers_.record_event(event, format_text("{:.2f} {}", time.count(), value));
}

void SlowHostService::adopt_roster(const Roster& roster) {
  policy_epoch_ = roster.epoch;
  node_indices_.clear();
  max_rank_count_ = 0;
  std::vector<HostId> nodes;
  for (int index = 0; index < std::ssize(roster.nodes); ++index) {
    node_indices_[nodes.emplace_back(roster.nodes[index].incarnation)] = index;
    record_event("node", format_text("{} {}", index, nodes.back()));
    max_rank_count_ = std::max(max_rank_count_, roster.placement.get_local_rank_count(index));
  }
  policy_.set_nodes(std::move(nodes));
  if (roster.move && !roster.move->is_reversed() && moves_.get_last_pause_s() > 0)
    policy_.record_pause(moves_.get_last_pause_s());
}

void SlowHostService::request_speed(HostId host) const {
  const auto node = node_indices_.find(host);
  const bool is_spare = node == node_indices_.end();
  const Member& recipient = is_spare ? *std::ranges::find(moves_.get_spares(), host, &Member::incarnation)
                                     : moves_.get_roster().nodes[node->second];
  handlers_.send_notice(recipient, SpeedRequest{handlers_.get_own_member(), max_rank_count_, is_spare});
}

// The first host of a request may leave its checkpoint files behind, which helps the slowest one most.
void SlowHostService::request_moves(std::vector<PlannedMove> moves) {
  std::ranges::sort(moves, {}, [](const PlannedMove& move) { return move.source.relative_speed; });
  MoveRequest request{.reason = "--slow-hosts move"};
  for (const PlannedMove& move : moves) {
    record_event("move", format_text("{} {:.2f} {}", move.source.node_index, move.source.relative_speed, move.spare));
    request.hosts.push_back({moves_.get_roster().nodes[move.source.node_index],
                             *std::ranges::find(moves_.get_spares(), move.spare, &Member::incarnation)});
    if (node_) node_->on_slow_host(describe_host(move.source));
  }
  is_move_pending_ = true;
  const int restart_count = moves_.get_roster().get_restart_count();
  moves_.request_move(std::move(request), [this, restart_count](const MoveResult& result) {
    is_move_pending_ = false;
    if (result.has_succeeded) return;
    policy_.record_refusal(Clock::now());
    pending_refusal_ = {result.text, restart_count, Clock::now() + kRefusalWarningDelay};
  });
}

// A move that the end or a restart of the job has prevented needs no warning.
void SlowHostService::report_refusal() {
  if (!pending_refusal_ || Clock::now() < pending_refusal_->warning_time) return;
  const Refusal refusal = *std::exchange(pending_refusal_, std::nullopt);
  if (refusal.restart_count == moves_.get_roster().get_restart_count() &&
      std::exchange(last_refusal_, refusal.text) != refusal.text)
    handlers_.print_diagnostic("warning: the job cannot leave its slow hosts: " + refusal.text);
}

SlowHostProfile SlowHostService::describe_host(const SlowHost& host) const {
  const Roster& roster = moves_.get_roster();
  return {roster.nodes[host.node_index].host_name, roster.node_numbers[host.node_index], host.relative_speed};
}

}  // namespace libra
