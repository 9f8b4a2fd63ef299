#pragma once

#include <cstring>
#include <deque>
#include <map>

#include "transport/packet_memory.h"
#include "transport/port.h"

namespace libra {

// Writes packets from other nodes to the ranks' mailboxes in order, and keeps those that do not fit yet, so that a
// computing rank never stalls a link. The receivers' credits and clearance windows bound what it holds.
class DeliveryQueue {
 public:
  // The header and the payload of each waiting packet, by endpoint.
  using State = std::map<int, std::vector<Bytes>>;

  explicit DeliveryQueue(Port& port) : port_(port) {}

  void deliver(int endpoint, const PacketHeader& header, ByteView payload) {
    if (backlogs_.contains(endpoint) || !try_write(endpoint, header, payload)) {
      backlogs_[endpoint].push_back({header, StoredBytes(payload)});
    }
  }

  bool has_backlog() const { return !backlogs_.empty(); }

  // Returns whether any waiting packet was written.
  bool run_backlog() {
    bool has_progress = false;
    for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
      auto& [endpoint, packets] = *entry;
      for (; !packets.empty() && try_write(endpoint, packets.front().header, packets.front().payload.get_bytes());
           packets.pop_front()) {
        has_progress = true;
      }
      entry = packets.empty() ? backlogs_.erase(entry) : std::next(entry);
    }
    return has_progress;
  }

  void request_space_notifications() {
    for (const auto& entry : backlogs_) port_.request_space_notification(entry.first);
  }

  State save_state() const {
    State state;
    for (const auto& [endpoint, packets] : backlogs_) {
      for (const StoredPacket& packet : packets) {
        Bytes& bytes = state[endpoint].emplace_back();
        codec::write_bytes(bytes, view_bytes(packet.header));
        codec::write_bytes(bytes, packet.payload.get_bytes());
      }
    }
    return state;
  }

  void restore_state(const State& state) {
    for (const auto& [endpoint, packets] : state) {
      for (const Bytes& bytes : packets)
        backlogs_[endpoint].push_back(
            {read_packet_header(bytes), StoredBytes(ByteView(bytes).subspan(sizeof(PacketHeader)))});
    }
  }

 private:
  struct StoredPacket {
    PacketHeader header;
    StoredBytes payload;
  };

  bool try_write(int endpoint, const PacketHeader& header, ByteView payload) {
    return port_.try_send(endpoint, header, payload.size(),
                          [&](MutableByteView output) { std::memcpy(output.data(), payload.data(), output.size()); });
  }

  Port& port_;
  std::map<int, std::deque<StoredPacket>> backlogs_;
};

}  // namespace libra
