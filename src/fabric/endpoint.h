// A libfabric endpoint for reliable datagrams. It sends and receives only in buffers of its own, so it registers none
// of the program's memory and exposes none to remote access. One thread at a time uses it, and no method blocks.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "network/address.h"

namespace libra::fabric {

struct EndpointSettings {
  std::string provider;  // empty if the host has none
  Address host_address;  // selects the device, if one has this address

  LIBRA_FIELDS(provider, host_address)
};

class Endpoint {
 public:
  // The largest message that verbs;ofi_rxm sends without a round trip.
  static constexpr std::size_t kMaxPacketSize = 16 * kKiB;

  using PeerHandle = std::uint64_t;
  enum class SendStatus { kAccepted, kBlocked, kFailed };

  // Its methods may send.
  class Handler {
   public:
    // The sender can be anyone. `packet` is valid during the call.
    virtual void handle_packet(ByteView packet) = 0;
    virtual void handle_send_completion(std::uint64_t send_id, bool has_succeeded) = 0;

   protected:
    ~Handler() = default;
  };

  virtual ~Endpoint() = default;

  // With its utility provider, as in "verbs;ofi_rxm".
  virtual std::string get_provider() const = 0;
  virtual ByteView get_address() const = 0;
  // Returns nothing if the provider rejects `address`.
  virtual std::optional<PeerHandle> add_peer(ByteView address) = 0;

  // Returns the space for the next packet, which is empty while all buffers are in use.
  virtual MutableByteView get_send_buffer() = 0;
  // Sends the first `byte_count` bytes of that buffer. A dead peer may look like kBlocked, or like a send that never
  // completes. Packets may arrive in any order.
  virtual SendStatus send_packet(PeerHandle peer, std::size_t byte_count, std::uint64_t send_id) = 0;
  // Returns whether anything has completed.
  virtual bool poll(Handler& handler) = 0;

  // After prepare_sleep has returned true, the descriptor becomes readable when poll has work. It is -1 if the provider
  // has none.
  virtual int get_wait_descriptor() const = 0;
  virtual bool prepare_sleep() = 0;
};

// Loads libfabric, which stays loaded for as long as the result exists. Throws an Error that names the failed step.
std::unique_ptr<Endpoint> open_endpoint(const EndpointSettings& settings);

}  // namespace libra::fabric
