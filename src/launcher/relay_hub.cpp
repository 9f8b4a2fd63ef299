#include "launcher/relay_hub.h"

namespace libra {

RelayHub::RelayHub(EventLoop& loop, const JobKey& key, Endpoint endpoint, ErrorHandler on_error)
    : loop_(loop),
      on_error_(std::move(on_error)),
      listener_(loop, key, std::move(endpoint.socket)),
      mesh_(loop, listener_, endpoint.address,
            {[this](const Address& source, ByteView bytes) { handle_packet(source, decode<RelayPacket>(bytes)); }}),
      retry_timer_(loop, kRelayRetryInterval, [this](Duration) {
        for (Relay& relay : relays_) relay.control_sender->retransmit_chunk();
      }) {}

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

void RelayHub::handle_packet(const Address& source, const RelayPacket& packet) {
  Relay& relay = relays_.at(packet.slot);
  relay.address = source;
  if (const auto* error = std::get_if<RelayError>(&packet.message);
      error && !is_shut_down_ && !std::exchange(relay.has_failed, true))
    on_error_(packet.slot, *error);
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
  if (rendezvous_address_) return send_message(slot, RelayWelcome{*rendezvous_address_});
  if (slot != 0) return;
  rendezvous_address_ = hello.agent_address;
  for (int other = 0; other < std::ssize(relays_); ++other) send_message(other, RelayWelcome{*rendezvous_address_});
}

}  // namespace libra
