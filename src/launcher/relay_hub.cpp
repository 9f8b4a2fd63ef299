#include "launcher/relay_hub.h"

#include <algorithm>

#include "agent/launcher_protocol.h"

namespace libra {
namespace {

// The mesh forgets an orderly close after a few seconds.
constexpr Duration kProbeDuration = std::chrono::seconds(10);

}  // namespace

RelayHub::RelayHub(EventLoop& loop, const JobKey& key, Endpoint endpoint, TimePoint launch_time,
                   NetworkSelector selector, Handlers handlers)
    : loop_(loop),
      launch_time_(launch_time),
      selector_(std::move(selector)),
      handlers_(std::move(handlers)),
      listener_(loop, key, std::move(endpoint.socket)),
      mesh_(loop, listener_, endpoint.address,
            {[this](const Address& source, ByteView bytes) { handle_packet(source, decode<RelayPacket>(bytes)); },
             std::bind_front(&RelayHub::handle_connect_error, this)}),
      retry_timer_(loop, kRelayRetryInterval, std::bind_front(&RelayHub::handle_tick, this)) {}

AgentHandle RelayHub::add_agent(const std::string& host_name) {
  const int slot = static_cast<int>(relays_.size());
  const RelaySender send = std::bind_front(&RelayHub::send_message, this, slot);
  auto [launcher_end, agent_end] = create_duplex_pair();
  OutputPipes pipes = create_output_pipes();
  Relay& relay = relays_.emplace_back();
  relay.control_sender.emplace(loop_, StreamId::kControl, std::move(agent_end.read_end), send);
  relay.receivers.emplace_back(loop_, StreamId::kControl, std::move(agent_end.write_end), send);
  relay.receivers.emplace_back(loop_, StreamId::kOutput, std::move(pipes.write_ends.output), send);
  relay.receivers.emplace_back(loop_, StreamId::kError, std::move(pipes.write_ends.error), send);
  return {slot, host_name, 0, std::move(launcher_end), std::move(pipes.read_ends)};
}

std::vector<int> RelayHub::list_missing_slots() const {
  std::vector<int> slots;
  for (int slot = 0; slot < std::ssize(relays_); ++slot) {
    if (!relays_[slot].address) slots.push_back(slot);
  }
  return slots;
}

void RelayHub::shut_down_relays() {
  is_shut_down_ = true;
  for (int slot = 0; slot < std::ssize(relays_); ++slot) send_message(slot, RelayShutdown());
}

void RelayHub::send_message(int slot, const RelayMessage& message) {
  if (relays_[slot].address) mesh_.send(*relays_[slot].address, encode(RelayPacket{slot, message}));
}

void RelayHub::send_welcome(int slot) {
  send_message(slot, RelayWelcome{selector_.get_first_address(), convert_to_seconds(Clock::now() - launch_time_),
                                  selector_.get_subnet(), selector_.describe_result()});
}

void RelayHub::handle_packet(const Address& source, const RelayPacket& packet) {
  Relay& relay = relays_.at(packet.slot);
  relay.silence = {};
  if (!std::exchange(relay.address, source) && ++connected_count_ == relays_.size()) handlers_.on_all_connected();
  if (const auto* error = std::get_if<RelayError>(&packet.message);
      error && !is_shut_down_ && !std::exchange(relay.has_failed, true))
    handlers_.on_error(packet.slot, *error);
  if (is_shut_down_ || relay.has_failed) return send_message(packet.slot, RelayShutdown());
  if (const auto* hello = std::get_if<RelayHello>(&packet.message)) handle_hello(packet.slot, *hello);
  if (const auto* probe = std::get_if<NetworkProbe>(&packet.message)) {
    selector_.record_probe(packet.slot, probe->subnet);
    advance_selection(false);
  }
  if (const auto* chunk = std::get_if<StreamChunk>(&packet.message)) {
    relay.receivers.at(static_cast<std::size_t>(chunk->stream)).handle_chunk(*chunk);
  }
  if (const auto* acknowledgement = std::get_if<StreamAcknowledgement>(&packet.message)) {
    relay.control_sender->handle_acknowledgement(*acknowledgement);
  }
}

void RelayHub::handle_hello(int slot, const RelayHello& hello) {
  if (selector_.is_complete()) return send_welcome(slot);
  selector_.add_host(slot, hello.networks);
  advance_selection(false);
}

void RelayHub::advance_selection(bool should_repeat_probes) {
  if (selector_.is_complete() || is_shut_down_) return;
  const std::optional<Subnet> previous_subnet = selector_.get_subnet();
  selector_.advance(Clock::now());
  if (selector_.is_complete()) {
    handlers_.on_network_selected(selector_);
    for (int slot = 0; slot < std::ssize(relays_); ++slot) send_welcome(slot);
  } else if (should_repeat_probes || selector_.get_subnet() != previous_subnet) {
    for (const auto& [source_slot, target_slot, address] : selector_.list_probes())
      send_message(source_slot,
                   ProbeRequest{{address.host, relays_[target_slot].address->port}, *selector_.get_subnet()});
  }
}

void RelayHub::handle_connect_error(const Address& destination, ConnectError error) {
  const auto relay = std::ranges::find(relays_, destination, &Relay::address);
  if (relay == relays_.end() || error != ConnectError::kRefused || !mesh_.has_peer_closed(destination)) return;
  if (!std::exchange(relay->has_exited, true)) handlers_.on_exit(static_cast<int>(relay - relays_.begin()));
}

// A message to a silent relay is refused if it has exited.
void RelayHub::handle_tick(Duration observed_time) {
  advance_selection(true);
  for (int slot = 0; slot < std::ssize(relays_); ++slot) {
    Relay& relay = relays_[slot];
    if (relay.has_exited) continue;
    relay.control_sender->retransmit_chunk();
    relay.silence += observed_time;
    const bool needs_probe = relay.silence > 2 * kLauncherHeartbeatInterval && relay.silence < kProbeDuration;
    if (needs_probe && selector_.is_complete()) send_welcome(slot);
  }
}

}  // namespace libra
