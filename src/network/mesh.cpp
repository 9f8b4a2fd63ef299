#include "network/mesh.h"

#include <sys/socket.h>

#include <algorithm>
#include <list>

#include "network/frame_reader.h"
#include "network/mesh_sender.h"

namespace libra {
namespace {

constexpr Channel kMeshChannel{.plane = Plane::kMembership};
constexpr Duration kSweepInterval = std::chrono::seconds(2);
// Longer than a sender's, so this only removes connections whose close was lost in a cut.
constexpr Duration kReceiverIdleTimeout = std::chrono::seconds(120);

struct Receiver {
  Connection connection;
  FrameReader reader;
  TimePoint last_input_time;
  std::uint64_t frame_count = 0;
  std::unique_ptr<Watch> watch;
};

bool has_unread_input(const FileDescriptor& socket) {
  std::byte first_byte{};
  return ::recv(socket.get(), &first_byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0;
}

}  // namespace

class Mesh::Implementation {
 public:
  Implementation(EventLoop& loop, Listener& listener, const Address& advertised_address, Handlers handlers)
      : context_{loop,
                 listener.get_key(),
                 {.channel = kMeshChannel, .source_address = advertised_address},
                 std::move(handlers)},
        sweep_timer_(loop, [this] { remove_idle_connections(); }),
        subscription_(listener, kMeshChannel, loop,
                      [this](Connection connection) { add_receiver(std::move(connection)); }) {
    sweep_timer_.start_after(kSweepInterval);
  }

  void disable_receiver_expiry() { receiver_idle_timeout_ = Duration::max(); }

  void send(const Address& destination, ByteView message) {
    senders_.try_emplace(destination, context_, destination).first->second.send(message);
  }

  void keep_open(const Address& destination) {
    if (const auto sender = senders_.find(destination); sender != senders_.end()) sender->second.keep_open();
  }

  bool is_flushed() const {
    return std::all_of(senders_.begin(), senders_.end(), [](const auto& entry) { return entry.second.is_flushed(); });
  }

  bool has_peer_closed(const Address& peer) const { return close_times_.contains(peer); }

 private:
  void add_receiver(Connection connection) {
    close_times_.erase(connection.identity.source_address);
    const FrameKey key = connection.keys.receive;
    const auto receiver =
        receivers_.insert(receivers_.end(), {std::move(connection), FrameReader(pool_, key), Clock::now()});
    receiver->watch =
        std::make_unique<Watch>(context_.loop, receiver->connection.socket.get(), EPOLLIN, [this, receiver](auto) {
          if (!receive_frames(*receiver)) remove_receiver(receiver);
        });
  }

  // A connection without frames can be a surplus attempt of the peer's connector, which closes those in order.
  void remove_receiver(std::list<Receiver>::iterator receiver) {
    if (receiver->frame_count > 0 && is_closed_by_peer(receiver->connection.socket)) {
      close_times_[receiver->connection.identity.source_address] = Clock::now();
    }
    receivers_.erase(receiver);
  }

  // Returns whether the connection is still usable.
  bool receive_frames(Receiver& receiver) const {
    const auto byte_count = read_socket(receiver.connection.socket, receiver.reader.get_input_buffer());
    if (!byte_count) return false;
    receiver.last_input_time = Clock::now();
    receiver.reader.add_input(*byte_count);
    while (const auto frame = receiver.reader.read_frame()) {
      if (frame->header.sequence_number != ++receiver.frame_count) return false;
      context_.handlers.on_message(receiver.connection.identity.source_address, frame->payload);
    }
    return !receiver.reader.is_corrupted();
  }

  void remove_idle_connections() {
    const TimePoint now = Clock::now();
    std::erase_if(close_times_, [&](const auto& entry) { return now - entry.second > kSweepInterval; });
    for (auto& [address, sender] : senders_) {
      if (sender.is_expired(now)) sender.close_connection();
    }
    std::erase_if(senders_, [&](const auto& entry) { return entry.second.is_expired(now); });
    // After a pause that began between epoll_wait and the timers, the job's outcome may still be unread.
    receivers_.remove_if([&](const Receiver& receiver) {
      return now - receiver.last_input_time > receiver_idle_timeout_ && !has_unread_input(receiver.connection.socket);
    });
    sweep_timer_.start_at(now + kSweepInterval);
  }

  MeshContext context_;
  Duration receiver_idle_timeout_ = kReceiverIdleTimeout;
  BufferPool pool_;
  std::map<Address, MeshSender> senders_;
  std::list<Receiver> receivers_;
  std::map<Address, TimePoint> close_times_;
  Timer sweep_timer_;
  Listener::Subscription subscription_;
};

Mesh::Mesh(EventLoop& loop, Listener& listener, const Address& advertised_address, Handlers handlers)
    : implementation_(std::make_unique<Implementation>(loop, listener, advertised_address, std::move(handlers))) {}

Mesh::~Mesh() = default;

void Mesh::send(const Address& destination, ByteView message) { implementation_->send(destination, message); }

void Mesh::disable_receiver_expiry() { implementation_->disable_receiver_expiry(); }

void Mesh::keep_open(const Address& destination) { implementation_->keep_open(destination); }

bool Mesh::is_flushed() const { return implementation_->is_flushed(); }

bool Mesh::has_peer_closed(const Address& peer) const { return implementation_->has_peer_closed(peer); }

}  // namespace libra
