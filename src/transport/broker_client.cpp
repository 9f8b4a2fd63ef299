#include "transport/broker_client.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cstdio>
#include <cstdlib>

#include "image/freeze_hold.h"
#include "image/renewal.h"

namespace libra {
namespace {

// A request or its answer is lost if the control socket is full.
constexpr Duration kRequestInterval = std::chrono::seconds(1);
// While an end needs a connection, sockets arrive at shorter intervals than this.
constexpr Duration kMaxDiscardInterval = std::chrono::seconds(5);
constexpr Duration kDiscardTimeout = std::chrono::seconds(10);

// Raises the soft limit on descriptors to the hard one while it exists.
class RaisedDescriptorLimit {
 public:
  RaisedDescriptorLimit() {
    ::getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit raised_limit{original_limit_.rlim_max, original_limit_.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &raised_limit);
  }
  ~RaisedDescriptorLimit() { ::setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

}  // namespace

// Has the agent connect to a peer for as long as this object exists.
class BrokerClient::AgentConnector {
 public:
  AgentConnector(BrokerClient& client, int peer_rank, std::uint64_t generation)
      : client_(client),
        peer_rank_(peer_rank),
        generation_(generation),
        timer_(client.loop_, [this] { send_request(); }) {
    send_request();
  }
  // NOLINTNEXTLINE(bugprone-exception-escape): the request always has a value.
  ~AgentConnector() { client_.request_connection(peer_rank_, ConnectionRequest::kCancellation); }

 private:
  void send_request() {
    client_.request_connection(peer_rank_, generation_);
    timer_.start_after(kRequestInterval);
  }

  BrokerClient& client_;
  int peer_rank_;
  std::uint64_t generation_;
  Timer timer_;
};

BrokerClient::BrokerClient(AgentConnection& connection, EventLoop& loop, LinkFinder find_link,
                           SettingsHandler on_settings)
    : rank_(connection.get_rank()),
      loop_(loop),
      find_link_(std::move(find_link)),
      on_settings_(std::move(on_settings)),
      spare_descriptor_(loop.reserve_descriptor()) {
  const FreezeHold hold;
  // This throws if there was no spare descriptor either.
  auto [own_end, agent_end] = ControlSocket::create_pair();
  mark_library_socket(own_end.get_descriptor());
  connection.send_message(ControlService::kLink, {}, agent_end.get_descriptor());
  socket_.emplace(std::move(own_end));
  watch_.emplace(loop, socket_->get_descriptor(), EPOLLIN, [this](std::uint32_t) { receive_connection(); });
  renewal_.emplace("the socket to the link broker", [this, &connection] { return renew_socket(connection); });
}

bool BrokerClient::renew_socket(const AgentConnection& connection) const {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0) return false;
  const FileDescriptor own_end(ends[0]), agent_end(ends[1]);
  mark_library_socket(own_end.get());
  return ::dup3(own_end.get(), socket_->get_descriptor(), O_CLOEXEC) >= 0 &&
         connection.send_descriptor(ControlService::kLink, agent_end.get());
}

std::shared_ptr<void> BrokerClient::create_connector(int peer_rank, std::uint64_t generation) {
  return std::make_shared<AgentConnector>(*this, peer_rank, generation);
}

void BrokerClient::report_blockage(int peer_rank, Duration blocked_time) const {
  request_connection(peer_rank, ConnectionRequest::kCancellation, convert_to_seconds(blocked_time));
}

void BrokerClient::request_connection(int peer_rank, std::uint64_t generation, double blocked_time_s) const {
  send_request(ConnectionRequest{peer_rank, generation, blocked_time_s});
}

void BrokerClient::send_request(const BrokerRequest& request) const {
  socket_->send_message(ControlService::kLink, encode(request), -1, /*should_block=*/false);
}

// Adoption closes the link's previous descriptor or the new socket, which frees a descriptor for the next spare.
void BrokerClient::receive_connection() {
  const FreezeHold hold;
  std::optional<RaisedDescriptorLimit> raised_limit;
  if (Clock::now() - last_discard_time_ <= kMaxDiscardInterval) raised_limit.emplace();
  spare_descriptor_.reset();
  if (auto message = socket_->receive_message()) handle_reply(std::move(*message));
  spare_descriptor_ = loop_.reserve_descriptor();
  if (socket_->is_closed()) watch_.reset();
}

void BrokerClient::handle_reply(ControlMessage message) {
  const auto reply = decode<BrokerReply>(message.body);
  if (const auto* settings = std::get_if<fabric::EndpointSettings>(&reply)) return on_settings_(*settings);
  const auto& [identity, keys] = std::get<ConnectionHandover>(reply);
  const int peer_rank = identity.source_node == rank_ ? identity.destination_node : identity.source_node;
  Link* const link = find_link_(peer_rank);
  if (link == nullptr) return;
  if (message.attachment) {
    mark_library_socket(message.attachment.get());
    return link->adopt_connection({std::move(message.attachment), identity, keys});
  }
  link->release_reserved_descriptor();  // It becomes the next spare.
  record_discarded_socket(peer_rank);
}

// Another thread has taken the spare descriptor, or the program has lowered its limit. If that lasts even at the hard
// limit, the link's messages cannot be delivered, so the rank fails. The program may be computing, which rules out an
// error handler.
void BrokerClient::record_discarded_socket(int peer_rank) {
  const TimePoint now = Clock::now();
  if (now - std::exchange(last_discard_time_, now) > kMaxDiscardInterval) first_discard_time_ = now;
  if (now - first_discard_time_ < kDiscardTimeout) return;
  std::fprintf(stderr, "libra: rank %d has no free file descriptor for the connection to rank %d (see ulimit -n)\n",
               rank_, peer_rank);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace libra
