// The launcher's end of all relays. It makes each remote agent look like a local one: a set of pipes.
#pragma once

#include <deque>

#include "launcher/agent_process.h"
#include "launcher/relay_stream.h"
#include "network/mesh.h"
#include "process/observer_timer.h"

namespace libra {

class RelayHub {
 public:
  // Runs once for a relay, which is then told to exit.
  using ErrorHandler = std::function<void(int slot, const RelayError&)>;

  RelayHub(EventLoop& loop, const JobKey& key, Endpoint endpoint, ErrorHandler on_error);

  // Adds the agent of the next slot.
  AgentHandle add_agent(const std::string& host_name);
  // Returns the slots whose relay has not connected.
  std::vector<int> list_missing_slots() const;
  // Tells every relay, now and when it next sends, to kill its agent and exit.
  void shut_down_relays();

 private:
  struct Relay {
    std::optional<Address> address;
    bool has_failed = false;
    std::optional<StreamSender> control_sender;
    std::deque<StreamReceiver> receivers;  // by StreamId
  };

  void send_message(int slot, const RelayMessage& message);
  void handle_packet(const Address& source, const RelayPacket& packet);
  void handle_hello(int slot, const RelayHello& hello);

  EventLoop& loop_;
  ErrorHandler on_error_;
  Listener listener_;
  Mesh mesh_;
  std::deque<Relay> relays_;
  std::optional<Address> rendezvous_address_;
  bool is_shut_down_ = false;
  ObserverTimer retry_timer_;
};

}  // namespace libra
