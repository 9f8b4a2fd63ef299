#include "launcher/relay.h"

#include <sys/prctl.h>

#include <algorithm>

#include "agent/launcher_protocol.h"
#include "launcher/agent_endpoint.h"
#include "launcher/agent_relay.h"
#include "launcher/allocation_release.h"
#include "launcher/lease_watchdog.h"
#include "launcher/relay_setup.h"
#include "launcher/time_limit.h"
#include "network/mesh.h"
#include "network/socket.h"
#include "process/job_signals.h"
#include "process/observer_timer.h"
#include "process/process_tree.h"
#include "storage/overflow_directory.h"

namespace libra {
namespace {

int get_relay_slot(const RelayBootstrap& bootstrap) {
  if (!bootstrap.hosts.empty()) return bootstrap.hosts.front().slot;
  const std::vector<std::string>& names = bootstrap.slurm_node_names;
  const std::string name = find_variable("SLURMD_NODENAME").value_or("");
  const auto position = std::ranges::find(names, name);
  if (position == names.end()) throw_error(ErrorClass::kOther, "SLURMD_NODENAME={} is not a node of this job", name);
  return static_cast<int>(position - names.begin());
}

class Relay {
 public:
  Relay(const RelayBootstrap& bootstrap, Endpoint endpoint)
      : bootstrap_(bootstrap),
        job_(bootstrap.job),
        slot_(get_relay_slot(bootstrap)),
        listener_(loop_, bootstrap.key, std::move(endpoint.socket)),
        mesh_(loop_, listener_, endpoint.address,
              {[this](const Address& source, ByteView bytes) {
                 handle_message(source, decode<RelayPacket>(bytes).message);
               },
               [this](const Address& destination, ConnectError error) {
                 if (destination == bootstrap_.launcher_address) handle_connect_error(error);
               }}),
        timer_(loop_, kRelayRetryInterval, [this](Duration time) { handle_tick(time); }) {
    // A launcher may be suspended for any time, and only its orderly close proves that it has then been killed.
    mesh_.disable_receiver_expiry();
  }

  void run(AgentOptions agent) {
    agent.slot = slot_;
    if (!start_node(agent)) return;
    if (!bootstrap_.hosts.empty()) leave_ssh_session();
    ::prctl(PR_SET_NAME, "libra-relay");
    become_subreaper();
    apply_welcome(agent);
    if (is_job_step()) agent.slurm_daemon_pid = ::getppid();
    const SignalReader signal_reader(loop_, list_job_signals({get_relay_signal()}),
                                     std::bind_front(&Relay::handle_signal, this));
    AgentHandle handle = fork_agent(job_, std::move(agent), bootstrap_.has_merged_output);
    agent_pid_ = handle.pid;
    LeaseWatchdog lease_watchdog(loop_, handle);
    agent_relay_.emplace(loop_, job_, std::move(handle),
                         [this](const RelayMessage& message) { send_message(message); });
    while (!is_job_over_ && !agent_relay_->is_finished()) loop_.run_once();
    if (agent_relay_->has_undelivered_result()) log_remaining_output();
    agent_relay_->log_outcome();
    if (const auto exit_status = agent_relay_->find_unreported_exit_status();
        exit_status && !bootstrap_.batch_host.empty())
      release_allocation(slot_, *exit_status, bootstrap_.batch_host,
                         std::bind_front(&Relay::wait_without_launcher, this));
  }

 private:
  // A spare that has come too late for the selection may lack the subnet.
  void apply_welcome(AgentOptions& agent) {
    agent.rendezvous_addresses = {welcome_->rendezvous_address};
    if (const auto* interface = welcome_->subnet ? find_interface(interfaces_, *welcome_->subnet) : nullptr)
      agent.endpoint.address.host = interface->address.host;
    job_.network_description = welcome_->network_description;
    const double elapsed_s = welcome_->elapsed_s + convert_to_seconds(Clock::now() - welcome_time_);
    if (job_.time_limit_s > 0) job_.time_limit_s = std::max(job_.time_limit_s - elapsed_s, kMinTimeLimitS);
  }

  bool wait_without_launcher(Duration duration) {
    const auto is_orphaned = [this] { return is_launcher_lost_ && !is_job_over_ && !is_terminating_; };
    for (const TimePoint deadline = Clock::now() + duration; is_orphaned() && Clock::now() < deadline;)
      loop_.run_once();
    return is_orphaned();
  }

  Endpoint open_own_agent_endpoint() const {
    NetworkOptions options = bootstrap_.network;
    Address address = find_local_address(bootstrap_.launcher_address);
    if (const std::string name = is_job_step() ? "" : bootstrap_.hosts.front().interface_host; !name.empty()) {
      address = resolve_host(name, 0);
      if (!is_local_address(address))
        throw_error(ErrorClass::kArgument, "ifhn={} is not an address of this host", name);
      options.selectors.clear();
    }
    return open_agent_endpoint(address, options);
  }

  // The launcher has given up on this node before the relay's own timeout.
  void log_remaining_output() {
    agent_relay_->set_launcher_reachable(false);
    const TimePoint deadline = Clock::now() + get_launcher_silence_timeout(bootstrap_.job);
    while (!agent_relay_->is_finished() && Clock::now() < deadline) loop_.run_once();
  }

  // Returns whether the launcher has welcomed this relay and the subtree runs.
  bool start_node(AgentOptions& agent) {
    try {
      prepare_relay_process(bootstrap_);
      agent.endpoint = open_own_agent_endpoint();
      const SubtreeStart subtree(bootstrap_);
      repeat_request(RelayHello{{agent.endpoint.address, interfaces_}}, [this] { return welcome_.has_value(); });
      if (!is_job_over_) subtree.wait_for_start();
    } catch (const Error& error) {
      if (is_launcher_lost_) throw;
      const int exit_status = error.get_class() == ErrorClass::kArgument ? kUsageStatus : 1;
      repeat_request(RelayError{format_text("on {}: {}", get_host_name(), error.what()), exit_status},
                     [] { return false; });
    }
    return !is_job_over_;
  }

  void repeat_request(const RelayMessage& request, const std::function<bool()>& is_answered) {
    request_ = request;
    send_message(request);
    while (!is_job_over_ && !is_answered()) {
      loop_.run_once();
      is_launcher_lost_ =
          silence_ > convert_to_duration(bootstrap_.job.join_timeout_s) || (is_job_over_ && connect_error_);
      if (!is_launcher_lost_) continue;
      throw_error(ErrorClass::kOther, "{} cannot reach the launcher at {}: {}", get_host_name(),
                  format_address(bootstrap_.launcher_address),
                  connect_error_ ? describe_connect_error(*connect_error_) : "no answer");
    }
    request_.reset();
  }

  void send_message(const RelayMessage& message) {
    mesh_.send(bootstrap_.launcher_address, encode(RelayPacket{slot_, message}));
  }

  void handle_message(const Address& source, const RelayMessage& message) {
    if (std::holds_alternative<NetworkProbe>(message)) return send_message(message);
    if (const auto* request = std::get_if<ProbeRequest>(&message))
      mesh_.send(request->target_address, encode(RelayPacket{slot_, NetworkProbe{request->subnet}}));
    launcher_source_ = source;
    silence_ = {};
    connect_error_.reset();
    is_launcher_lost_ = false;
    is_job_over_ |= std::holds_alternative<RelayShutdown>(message);
    if (const auto* welcome = std::get_if<RelayWelcome>(&message)) {
      welcome_ = *welcome;
      welcome_time_ = Clock::now();
    }
    if (!agent_relay_ || is_job_over_) return;
    agent_relay_->handle_message(message);
    agent_relay_->set_launcher_reachable(!agent_relay_->is_output_unanswered());
  }

  // Firewalls and rebooted hosts refuse connections too, so a refusal from another host proves the launcher's exit only
  // after an orderly close.
  void handle_connect_error(ConnectError error) {
    connect_error_ = error;
    if (error != ConnectError::kRefused || launcher_exit_time_) return;
    if (!is_local_address(bootstrap_.launcher_address) && !mesh_.has_peer_closed(launcher_source_)) return;
    launcher_exit_time_ = Clock::now();
    handle_launcher_exit();
  }

  // Slurm's signal can reach this node after the batch host's. Slurm also kills the launcher when it takes the batch
  // host out of service; if only the launcher has been killed, the end of its script ends this step.
  void handle_launcher_exit() {
    if (is_terminating_ || (agent_relay_ && !bootstrap_.batch_host.empty())) return give_up_launcher();
    is_job_over_ |= !agent_relay_ || !is_job_step() || Clock::now() - *launcher_exit_time_ > kMaxSignalSkew;
  }

  void give_up_launcher() {
    is_launcher_lost_ = true;
    agent_relay_->set_launcher_reachable(false);
  }

  bool is_job_step() const { return bootstrap_.hosts.empty(); }

  // The parent in a job step is slurmstepd, which signals all nodes or none. The agent stays a zombie after its exit.
  void handle_signal(const SignalEvent& event) {
    if (event.number == get_relay_signal()) return;
    is_terminating_ |= is_termination_signal(event.number);
    if (is_job_step() && event.sender_pid == ::getppid()) {
      ::sigqueue(agent_pid_, get_relay_signal(), {.sival_int = event.number});
    } else if (is_termination_signal(event.number)) {
      ::kill(agent_pid_, event.number);
    }
  }

  void handle_tick(Duration observed_time) {
    silence_ += observed_time;
    if (launcher_exit_time_) handle_launcher_exit();
    if (request_) send_message(*request_);
    if (agent_relay_) {
      agent_relay_->handle_tick();
      if (agent_relay_->is_output_unanswered()) agent_relay_->set_launcher_reachable(false);
      if (silence_ > 2 * kLauncherHeartbeatInterval) send_message(RelayHello());
    }
    if (is_launcher_lost_ || silence_ <= get_launcher_silence_timeout(bootstrap_.job)) return;
    is_job_over_ |= !agent_relay_ && connect_error_ == ConnectError::kRefused;
    if (agent_relay_ && !is_job_over_) give_up_launcher();
  }

  const RelayBootstrap& bootstrap_;
  JobDescription job_;  // with what the welcome adds
  int slot_;
  NetworkInterfaces interfaces_ = list_network_interfaces();
  EventLoop loop_;
  Listener listener_;
  Mesh mesh_;
  Address launcher_source_;  // what the launcher advertises, which may have the wildcard host
  std::optional<RelayMessage> request_;
  std::optional<RelayWelcome> welcome_;
  TimePoint welcome_time_;
  std::optional<AgentRelay> agent_relay_;
  std::optional<ConnectError> connect_error_;  // since the launcher's last message
  Duration silence_{};
  std::optional<TimePoint> launcher_exit_time_;
  pid_t agent_pid_ = 0;
  bool is_terminating_ = false;
  bool is_launcher_lost_ = false;
  bool is_job_over_ = false;
  ObserverTimer timer_;
};

}  // namespace

int run_relay(rlim_t rank_descriptor_limit) {
  const RelayBootstrap bootstrap = read_bootstrap();
  const Address host = find_local_address(bootstrap.launcher_address);
  Relay(bootstrap, open_endpoint(host, bootstrap.network.ports))
      .run({.key = bootstrap.key, .rank_descriptor_limit = rank_descriptor_limit});
  kill_descendants();
  if (!bootstrap.job.checkpoint_directory.empty()) storage::remove_unused_overflow_directories();
  return 0;
}

}  // namespace libra
