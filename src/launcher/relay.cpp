#include "launcher/relay.h"

#include <sys/prctl.h>

#include "agent/launcher_protocol.h"
#include "launcher/agent_endpoint.h"
#include "launcher/agent_relay.h"
#include "launcher/parse_number.h"
#include "launcher/relay_setup.h"
#include "network/mesh.h"
#include "network/socket.h"
#include "process/observer_timer.h"
#include "process/process_tree.h"
#include "storage/overflow_directory.h"

namespace libra {
namespace {

int get_relay_slot(const RelayBootstrap& bootstrap) {
  if (!bootstrap.hosts.empty()) return bootstrap.hosts.front().slot;
  return parse_count("SLURM_PROCID", find_variable("SLURM_PROCID").value_or(""), 0);
}

class Relay {
 public:
  Relay(const RelayBootstrap& bootstrap, Endpoint endpoint)
      : bootstrap_(bootstrap),
        slot_(get_relay_slot(bootstrap)),
        listener_(loop_, bootstrap.key, std::move(endpoint.socket)),
        mesh_(loop_, listener_, endpoint.address,
              {[this](const Address&, ByteView bytes) { handle_message(decode<RelayPacket>(bytes).message); },
               [this](const Address&, ConnectError error) { handle_connect_error(error); }}),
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
    agent.rendezvous_addresses = {*rendezvous_address_};
    agent_relay_.emplace(loop_, bootstrap_.job,
                         fork_agent(bootstrap_.job, std::move(agent), bootstrap_.has_merged_output),
                         [this](const RelayMessage& message) { send_message(message); });
    while (!is_job_over_ && !agent_relay_->is_finished()) loop_.run_once();
    if (agent_relay_->has_undelivered_result()) log_remaining_output();
    agent_relay_->log_outcome();
  }

 private:
  // The launcher has given up on this node before the relay's own timeout.
  void log_remaining_output() {
    agent_relay_->set_launcher_reachable(false);
    const TimePoint deadline = Clock::now() + get_launcher_silence_timeout(bootstrap_.job);
    while (!agent_relay_->is_finished() && Clock::now() < deadline) loop_.run_once();
  }

  // Returns whether the launcher has welcomed this relay and the subtree runs.
  bool start_node(const AgentOptions& agent) {
    try {
      prepare_relay_process(bootstrap_);
      const SubtreeStart subtree(bootstrap_);
      repeat_request(RelayHello{agent.endpoint.address}, [this] { return rendezvous_address_.has_value(); });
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

  void handle_message(const RelayMessage& message) {
    silence_ = {};
    connect_error_.reset();
    is_launcher_lost_ = false;
    is_job_over_ |= std::holds_alternative<RelayShutdown>(message);
    if (const auto* welcome = std::get_if<RelayWelcome>(&message)) rendezvous_address_ = welcome->rendezvous_address;
    if (!agent_relay_ || is_job_over_) return;
    agent_relay_->set_launcher_reachable(true);
    agent_relay_->handle_message(message);
  }

  // Firewalls and rebooted hosts refuse connections too, so a refusal from another host proves the launcher's exit only
  // after an orderly close.
  void handle_connect_error(ConnectError error) {
    connect_error_ = error;
    is_job_over_ |= error == ConnectError::kRefused && (is_local_address(bootstrap_.launcher_address) ||
                                                        mesh_.has_peer_closed(bootstrap_.launcher_address));
  }

  void handle_tick(Duration observed_time) {
    silence_ += observed_time;
    if (request_) send_message(*request_);
    if (agent_relay_) {
      agent_relay_->handle_tick();
      // A launcher whose stdout is blocked acknowledges no chunk, but it answers this.
      if (silence_ > 2 * kLauncherHeartbeatInterval) send_message(RelayHello());
    }
    if (is_launcher_lost_ || silence_ <= get_launcher_silence_timeout(bootstrap_.job)) return;
    is_job_over_ |= !agent_relay_ && connect_error_ == ConnectError::kRefused;
    if (!agent_relay_ || is_job_over_) return;
    is_launcher_lost_ = true;
    agent_relay_->set_launcher_reachable(false);
  }

  const RelayBootstrap& bootstrap_;
  int slot_;
  EventLoop loop_;
  Listener listener_;
  Mesh mesh_;
  std::optional<RelayMessage> request_;
  std::optional<Address> rendezvous_address_;
  std::optional<AgentRelay> agent_relay_;
  std::optional<ConnectError> connect_error_;  // since the launcher's last message
  Duration silence_{};
  bool is_launcher_lost_ = false;
  bool is_job_over_ = false;
  ObserverTimer timer_;
};

}  // namespace

int run_relay(rlim_t rank_descriptor_limit) {
  const RelayBootstrap bootstrap = read_bootstrap();
  const Address host = find_local_address(bootstrap.launcher_address);
  Relay(bootstrap, open_endpoint(host))
      .run({.key = bootstrap.key, .endpoint = open_endpoint(host), .rank_descriptor_limit = rank_descriptor_limit});
  kill_descendants();
  if (!bootstrap.job.checkpoint_directory.empty()) storage::remove_unused_overflow_directories();
  return 0;
}

}  // namespace libra
