// Endpoints on a simulated fabric that reorders packets, refuses sends and injects faults.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <random>
#include <utility>

#include "fabric/endpoint.h"

namespace libra::fabric {

struct FakeFabric {
  enum class Fault { kNone, kLoss, kCorruption, kFailure };

  std::function<Fault(ByteView packet)> select_fault = [](ByteView) { return Fault::kNone; };
  std::map<std::uint64_t, std::vector<Bytes>> queues;  // by destination address
  std::vector<Bytes> history;                          // of all packets
  std::uint64_t next_address = 1;
  std::minstd_rand random;
};

class FakeEndpoint final : public Endpoint {
 public:
  explicit FakeEndpoint(FakeFabric& fabric, std::string provider = "fake")
      : fabric_(fabric), provider_(std::move(provider)), address_(fabric.next_address++) {}

  std::string get_provider() const override { return provider_; }
  ByteView get_address() const override { return view_bytes(address_); }
  std::optional<PeerHandle> add_peer(ByteView address) override {
    PeerHandle handle = 0;
    std::memcpy(&handle, address.data(), sizeof handle);
    return handle;
  }

  MutableByteView get_send_buffer() override { return fabric_.random() % 8 == 0 ? MutableByteView() : buffer_; }

  SendStatus send_packet(PeerHandle peer, std::size_t byte_count, std::uint64_t send_id) override {
    if (fabric_.random() % 8 == 0) return SendStatus::kBlocked;
    Bytes packet(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(byte_count));
    fabric_.history.push_back(packet);
    const FakeFabric::Fault fault = fabric_.select_fault(packet);
    if (fault == FakeFabric::Fault::kCorruption) packet[fabric_.random() % packet.size()] ^= std::byte{1};
    if (fault == FakeFabric::Fault::kNone || fault == FakeFabric::Fault::kCorruption)
      fabric_.queues[peer].push_back(std::move(packet));
    completions_.emplace_back(send_id, fault != FakeFabric::Fault::kFailure);
    return SendStatus::kAccepted;
  }

  bool poll(Handler& handler) override {
    for (const auto& [send_id, has_succeeded] : std::exchange(completions_, {}))
      handler.handle_send_completion(send_id, has_succeeded);
    std::vector<Bytes> packets = std::exchange(fabric_.queues[address_], {});
    std::ranges::shuffle(packets, fabric_.random);
    for (const Bytes& packet : packets) handler.handle_packet(packet);
    return !packets.empty();
  }

  int get_wait_descriptor() const override { return -1; }
  bool prepare_sleep() override { return true; }

 private:
  FakeFabric& fabric_;
  std::string provider_;
  std::uint64_t address_;
  Bytes buffer_ = Bytes(kMaxPacketSize);
  std::vector<std::pair<std::uint64_t, bool>> completions_;
};

}  // namespace libra::fabric
