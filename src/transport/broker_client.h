// A rank's end of link_messages.h: asks the agent for the connections of direct links and receives them.
//
// The kernel discards a passed socket if the process has no free descriptor. Each link therefore keeps one descriptor
// for its lifetime, and this class keeps one more, which it closes just before it receives.
#pragma once

#include "image/renewal.h"
#include "network/link.h"
#include "transport/agent_connection.h"
#include "transport/link_messages.h"

namespace libra {

class BrokerClient {
 public:
  // Returns null if there is no link to the rank.
  using LinkFinder = std::function<Link*(int peer_rank)>;
  using SettingsHandler = std::function<void(const fabric::EndpointSettings& settings)>;

  // Throws if the process is out of descriptors.
  BrokerClient(AgentConnection& connection, EventLoop& loop, LinkFinder find_link, SettingsHandler on_settings);

  // A LinkContext::ConnectorFactory.
  std::shared_ptr<void> create_connector(int peer_rank, std::uint64_t generation);
  // A LinkSetConfig::BlockageHandler.
  void report_blockage(int peer_rank, Duration blocked_time) const;
  void report_fabric_error(const std::string& text) const { send_request(FabricError{text}); }
  void report_fabric_use() const { send_request(FabricUse()); }

 private:
  class AgentConnector;

  void request_connection(int peer_rank, std::uint64_t generation, double blocked_time_s = 0) const;
  void send_request(const BrokerRequest& request) const;
  bool renew_socket(const AgentConnection& connection) const;
  void receive_connection();
  void handle_reply(ControlMessage message);
  void record_discarded_socket(int peer_rank);

  const int rank_;
  EventLoop& loop_;
  const LinkFinder find_link_;
  const SettingsHandler on_settings_;
  FileDescriptor spare_descriptor_;
  std::optional<ControlSocket> socket_;
  std::optional<Watch> watch_;
  std::optional<Renewal> renewal_;
  // The latest series of discarded sockets.
  TimePoint first_discard_time_;
  TimePoint last_discard_time_;
};

}  // namespace libra
