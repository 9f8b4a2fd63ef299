#include "network/authenticator.h"

#include <sys/resource.h>

#include <algorithm>
#include <cerrno>

namespace libra {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
constexpr Duration kAcceptPause = std::chrono::milliseconds(50);
constexpr int kAcceptBatchSize = 16;

}  // namespace

std::size_t get_max_pending_connection_count() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return std::clamp<std::size_t>(limit.rlim_cur / 8, 2 * kAcceptBatchSize, 1024);
}

Authenticator::Authenticator(EventLoop& loop, const JobKey& key, FileDescriptor listening_socket,
                             std::function<void(Connection connection)> handler)
    : loop_(loop),
      key_(key),
      listening_socket_(std::move(listening_socket)),
      handler_(std::move(handler)),
      watch_(loop, listening_socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_connections(); }),
      expiry_timer_(loop, [this] { expire_pending(); }),
      accept_timer_(loop, [this] { watch_.set_events(EPOLLIN); }) {}

void Authenticator::accept_connections() {
  for (int index = 0; index < kAcceptBatchSize; ++index) {
    FileDescriptor socket = accept_connection(listening_socket_);
    if (socket) {
      add_pending(std::move(socket));
      continue;
    }
    // accept reports exhaustion even with an empty backlog. Only the first call is known to have a connection waiting.
    const bool is_exhausted = errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM;
    if (is_exhausted && index == 0) recover_from_exhaustion();
    return;
  }
}

void Authenticator::add_pending(FileDescriptor socket) {
  if (pending_.size() >= max_pending_count_) evict_pending();
  const auto pending = pending_.insert(pending_.end(), {Clock::now() + kHandshakeTimeout});
  const auto advance_handshake = [this, pending](std::uint32_t) {
    if (!(pending->handshake ? receive_response(*pending) : receive_hello(*pending))) pending_.erase(pending);
  };
  pending->socket = std::make_unique<HandshakeSocket>(loop_, std::move(socket), EPOLLIN, advance_handshake);
  expiry_timer_.start_no_later_than(pending->deadline);
  advance_handshake(EPOLLIN);
}

// A silent connection gives up its descriptor at once. Handshakes in progress get a pause in which to finish.
void Authenticator::recover_from_exhaustion() {
  if (!pending_.empty()) {
    const Pending& oldest = pending_.front();
    const bool is_stale = Clock::now() + kHandshakeTimeout - oldest.deadline > std::chrono::seconds(1);
    if (is_stale || !oldest.handshake) return evict_pending();
  }
  watch_.set_events(0);
  accept_timer_.start_after(kAcceptPause);
}

void Authenticator::evict_pending() {
  // The newest batch is exempt: its hellos may still be in transit.
  const auto end = std::prev(pending_.end(), std::min<std::ptrdiff_t>(kAcceptBatchSize, std::ssize(pending_)));
  const auto silent = std::find_if(pending_.begin(), end, [](const Pending& pending) { return !pending.handshake; });
  pending_.erase(silent != end ? silent : pending_.begin());
}

void Authenticator::expire_pending() {
  const TimePoint now = Clock::now();
  while (!pending_.empty() && pending_.front().deadline <= now) pending_.pop_front();
  if (!pending_.empty()) expiry_timer_.start_at(pending_.front().deadline);
}

bool Authenticator::receive_hello(Pending& pending) {
  const auto hello = pending.socket->receive_message(kHelloSize);
  if (!hello || hello->size() < kHelloSize) return hello.has_value();
  pending.handshake = ResponderHandshake::handle_hello(key_, *hello);
  return pending.handshake && pending.socket->send_message(pending.handshake->challenge);
}

bool Authenticator::receive_response(Pending& pending) {
  const auto response = pending.socket->receive_message(kResponseSize);
  if (!response || response->size() < kResponseSize) return response.has_value();
  if (pending.handshake->is_response_valid(*response)) {
    handler_({pending.socket->release_socket(), pending.handshake->identity, pending.handshake->keys});
  }
  return false;
}

}  // namespace libra
