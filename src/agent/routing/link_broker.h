// Makes and accepts the connections of the ranks' direct links, and hands them to the ranks; see link_messages.h.
#pragma once

#include <map>

#include "agent/ranks/rank_channel.h"
#include "agent/routing/host_fabric.h"
#include "agent/routing/host_segments.h"
#include "network/connector.h"
#include "network/link_set.h"

namespace libra {

class LinkBroker {
 public:
  // The plane of `links` is set here.
  LinkBroker(EventLoop& loop, const HostSegments& segments, const LinkSetConfig& links, HostFabric& fabric);

  // `socket` is the attachment of the rank's ControlService::kLink message.
  void add_rank(int local_index, FileDescriptor socket);
  // By rank; see moves/held_ranks.h.
  std::map<int, ControlSocket> release_ranks();
  void adopt_ranks(std::map<int, ControlSocket> sockets);

 private:
  struct Request {
    std::uint64_t generation = 0;
    std::optional<Connector> connector;
  };

  void add_channel(int rank, ControlSocket socket);
  void handle_request(int rank, const ControlMessage& message);
  void deliver_connection(int rank, Connection connection) const;

  EventLoop& loop_;
  const HostSegments& segments_;
  LinkSetConfig links_;
  HostFabric& fabric_;
  // During a cut all links reconnect at once, and must leave descriptors for membership.
  const std::size_t max_request_count_;
  std::map<int, RankChannel> channels_;              // by rank
  std::map<std::pair<int, int>, Request> requests_;  // by rank and peer rank
  Listener::Subscription subscription_;
};

}  // namespace libra
