#include "network/listener.h"

#include <list>

#include "network/authenticator.h"

namespace libra {

class Listener::Implementation {
 public:
  Implementation(EventLoop& loop, const JobKey& key, FileDescriptor socket)
      : key_(key),
        address_(get_socket_address(socket)),
        expiry_timer_(loop, [this] { expire_unclaimed(); }),
        authenticator_(loop, key, std::move(socket),
                       [this](Connection connection) { route_connection(std::move(connection)); }) {}

  void add_subscriber(const Destination& destination, EventLoop& loop,
                      const std::shared_ptr<ConnectionHandler>& handler) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = subscribers_.emplace(destination, Subscriber{&loop, handler});
    LIBRA_ASSERT(is_new);
    for (Unclaimed& unclaimed : unclaimed_) {
      if (find_subscriber(unclaimed.connection.identity) != &entry->second) continue;
      post_connection(entry->second, std::move(unclaimed.connection));
    }
    unclaimed_.remove_if([](const Unclaimed& unclaimed) { return !unclaimed.connection.socket; });
  }

  void remove_subscriber(const Destination& destination) {
    const std::lock_guard lock(mutex_);
    subscribers_.erase(destination);
  }

  const JobKey& get_key() const { return key_; }
  const Address& get_address() const { return address_; }

 private:
  static constexpr Duration kUnclaimedTimeout = std::chrono::seconds(10);

  struct Subscriber {
    EventLoop* loop;
    std::weak_ptr<ConnectionHandler> handler;
  };

  struct Unclaimed {
    Connection connection;
    TimePoint deadline;
  };

  static void post_connection(const Subscriber& subscriber, Connection connection) {
    subscriber.loop->post([handler = subscriber.handler, owned = std::make_shared<Connection>(std::move(connection))] {
      if (const auto live_handler = handler.lock()) (*live_handler)(std::move(*owned));
    });
  }

  const Subscriber* find_subscriber(const ConnectionIdentity& identity) const {
    auto entry = subscribers_.find({identity.channel, identity.destination_node});
    if (entry == subscribers_.end()) entry = subscribers_.find({identity.channel, std::nullopt});
    return entry == subscribers_.end() ? nullptr : &entry->second;
  }

  void route_connection(Connection connection) {
    const std::lock_guard lock(mutex_);
    if (const Subscriber* subscriber = find_subscriber(connection.identity))
      return post_connection(*subscriber, std::move(connection));
    if (unclaimed_.size() >= max_unclaimed_count_) unclaimed_.pop_front();
    unclaimed_.push_back({std::move(connection), Clock::now() + kUnclaimedTimeout});
    expiry_timer_.start_no_later_than(unclaimed_.back().deadline);
  }

  void expire_unclaimed() {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    while (!unclaimed_.empty() && unclaimed_.front().deadline <= now) unclaimed_.pop_front();
    if (!unclaimed_.empty()) expiry_timer_.start_at(unclaimed_.front().deadline);
  }

  const JobKey key_;
  const Address address_;
  const std::size_t max_unclaimed_count_ = get_max_pending_connection_count();
  std::mutex mutex_;  // Guards subscribers_ and unclaimed_.
  std::map<Destination, Subscriber> subscribers_;
  std::list<Unclaimed> unclaimed_;  // Authenticated connections without a subscriber, oldest first.
  Timer expiry_timer_;
  Authenticator authenticator_;
};

Listener::Subscription::Subscription(Listener& listener, const Channel& channel, EventLoop& loop,
                                     ConnectionHandler handler, std::optional<int> node_index)
    : listener_(listener),
      destination_(channel, node_index),
      handler_(std::make_shared<ConnectionHandler>(std::move(handler))) {
  listener_.implementation_->add_subscriber(destination_, loop, handler_);
}

Listener::Subscription::~Subscription() { listener_.implementation_->remove_subscriber(destination_); }

Listener::Listener(EventLoop& loop, const JobKey& key, FileDescriptor socket)
    : implementation_(std::make_unique<Implementation>(loop, key, std::move(socket))) {}

Listener::~Listener() = default;

const Address& Listener::get_address() const { return implementation_->get_address(); }

const JobKey& Listener::get_key() const { return implementation_->get_key(); }

}  // namespace libra
