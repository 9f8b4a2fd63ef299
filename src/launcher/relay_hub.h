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
  struct Handlers {
    // Runs once for a relay, which is then told to exit.
    std::function<void(int slot, const RelayError&)> on_error;
    std::function<void()> on_all_connected;
    std::function<void(const NetworkSelector&)> on_network_selected;
    // The relay has provably exited, which a lost host cannot show.
    std::function<void(int slot)> on_exit;
  };

  RelayHub(EventLoop& loop, const JobKey& key, Endpoint endpoint, TimePoint launch_time, NetworkSelector selector,
           Handlers handlers);

  // Adds the agent of the next slot.
  AgentHandle add_agent(const std::string& host_name);
  // Returns the slots whose relay has not connected.
  std::vector<int> list_missing_slots() const;
  // Tells every relay, now and when it next sends, to kill its agent and exit.
  void shut_down_relays();

 private:
  struct Relay {
    std::optional<Address> address;
    Duration silence{};
    bool has_failed = false;
    bool has_exited = false;
    std::optional<StreamSender> control_sender;
    std::deque<StreamReceiver> receivers;  // by StreamId
  };

  void send_message(int slot, const RelayMessage& message);
  void send_welcome(int slot);
  void handle_packet(const Address& source, const RelayPacket& packet);
  void handle_hello(int slot, const RelayHello& hello);
  void advance_selection(bool should_repeat_probes);
  void handle_connect_error(const Address& destination, ConnectError error);
  void handle_tick(Duration observed_time);

  EventLoop& loop_;
  TimePoint launch_time_;
  NetworkSelector selector_;
  Handlers handlers_;
  Listener listener_;
  Mesh mesh_;
  std::deque<Relay> relays_;
  std::size_t connected_count_ = 0;
  bool is_shut_down_ = false;
  ObserverTimer retry_timer_;
};

}  // namespace libra
