#include "agent/routing/link_broker.h"

#include "agent/job_description.h"
#include "network/authenticator.h"
#include "transport/link_messages.h"

namespace libra {

LinkBroker::LinkBroker(EventLoop& loop, const HostSegments& segments, const LinkSetConfig& links, HostFabric& fabric)
    : loop_(loop),
      segments_(segments),
      links_(links.select_plane(Plane::kDirect)),
      fabric_(fabric),
      max_request_count_(get_max_pending_connection_count() / Connector::kMaxAttemptCount),
      subscription_(*links_.listener, links_.channel, loop, [this](Connection connection) {
        const int rank = connection.identity.destination_node;
        deliver_connection(rank, std::move(connection));
      }) {}

void LinkBroker::add_rank(int local_index, FileDescriptor socket) {
  if (!socket) return;
  const int rank = segments_.get_first_rank() + local_index;
  add_channel(rank, ControlSocket(std::move(socket)));
  channels_.at(rank).send_message({ControlService::kLink, encode(BrokerReply(fabric_.get_settings()))});
}

std::map<int, ControlSocket> LinkBroker::release_ranks() {
  std::map<int, ControlSocket> sockets;
  for (auto& [rank, channel] : std::exchange(channels_, {})) sockets.emplace(rank, channel.release_socket());
  return sockets;
}

void LinkBroker::adopt_ranks(std::map<int, ControlSocket> sockets) {
  for (auto& [rank, socket] : sockets) add_channel(rank, std::move(socket));
}

void LinkBroker::add_channel(int rank, ControlSocket socket) {
  channels_.try_emplace(rank, loop_, std::move(socket), std::bind_front(&LinkBroker::handle_request, this, rank));
}

void LinkBroker::handle_request(int rank, const ControlMessage& message) {
  const auto decoded_request = decode<BrokerRequest>(message.body);
  if (const auto* error = std::get_if<FabricError>(&decoded_request)) return fabric_.report_error(error->text);
  if (std::holds_alternative<FabricUse>(decoded_request)) return fabric_.record_use(rank);
  const auto [peer_rank, generation, blocked_time_s] = std::get<ConnectionRequest>(decoded_request);
  const int node_index = segments_.get_configuration().placement.get_node_index(peer_rank);
  if (blocked_time_s > 0) {
    if (links_.on_blocked && node_index != links_.node_index)
      links_.on_blocked(node_index, convert_to_duration(blocked_time_s));
    return;
  }
  const std::pair key(rank, peer_rank);
  if (generation == ConnectionRequest::kCancellation) {
    requests_.erase(key);
    return;
  }
  if (requests_.size() >= max_request_count_ && !requests_.contains(key)) return;  // The rank asks again.
  Request& request = requests_[key];
  if (std::exchange(request.generation, generation) == generation) return;
  const auto complete_request = [this, key](Connection connection) {
    requests_.erase(key);
    deliver_connection(key.first, std::move(connection));
  };
  request.connector.emplace(loop_, links_.listener->get_key(), links_.node_addresses.at(node_index),
                            ConnectionIdentity{links_.channel, rank, peer_rank, generation},
                            Connector::select_start_delay(generation), Connector::Handlers{complete_request});
}

// If the rank cannot take the connection, it closes, and the end that needs one asks again.
void LinkBroker::deliver_connection(int rank, Connection connection) const {
  const auto channel = channels_.find(rank);
  if (channel == channels_.end()) return;
  try {
    channel->second.send_message({ControlService::kLink,
                                  encode(BrokerReply(ConnectionHandover{connection.identity, connection.keys})),
                                  std::move(connection.socket)});
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): paused ranks hold too many descriptors in transit.
  }
}

}  // namespace libra
