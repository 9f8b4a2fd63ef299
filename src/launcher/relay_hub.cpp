#include "launcher/relay_hub.h"

#include <algorithm>

#include "agent/launcher_protocol.h"

namespace libra {
namespace {

// The mesh forgets an orderly close after a few seconds.
constexpr Duration kProbeDuration = std::chrono::seconds(10);

}  // namespace

RelayHub::RelayHub(EventLoop& loop, const JobKey& key, Endpoint endpoint, TimePoint launch_time, Handlers handlers)
    : loop_(loop),
      launch_time_(launch_time),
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
  send_message(slot, RelayWelcome{*rendezvous_address_, convert_to_seconds(Clock::now() - launch_time_)});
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
  if (const auto* chunk = std::get_if<StreamChunk>(&packet.message)) {
    relay.receivers.at(static_cast<std::size_t>(chunk->stream)).handle_chunk(*chunk);
  }
  if (const auto* acknowledgement = std::get_if<StreamAcknowledgement>(&packet.message)) {
    relay.control_sender->handle_acknowledgement(*acknowledgement);
  }
}

void RelayHub::handle_hello(int slot, const RelayHello& hello) {
  if (rendezvous_address_) return send_welcome(slot);
  if (slot != 0) return;
  rendezvous_address_ = hello.agent_address;
  for (int other = 0; other < std::ssize(relays_); ++other) send_welcome(other);
}

void RelayHub::handle_connect_error(const Address& destination, ConnectError error) {
  const auto relay = std::ranges::find(relays_, destination, &Relay::address);
  if (relay == relays_.end() || error != ConnectError::kRefused || !mesh_.has_peer_closed(destination)) return;
  if (!std::exchange(relay->has_exited, true)) handlers_.on_exit(static_cast<int>(relay - relays_.begin()));
}

// A message to a silent relay is refused if it has exited.
void RelayHub::handle_tick(Duration observed_time) {
  for (int slot = 0; slot < std::ssize(relays_); ++slot) {
    Relay& relay = relays_[slot];
    if (relay.has_exited) continue;
    relay.control_sender->retransmit_chunk();
    relay.silence += observed_time;
    const bool needs_probe = relay.silence > 2 * kLauncherHeartbeatInterval && relay.silence < kProbeDuration;
    if (needs_probe && rendezvous_address_) send_welcome(slot);
  }
}

}  // namespace libra
