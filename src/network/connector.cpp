#include "network/connector.h"

#include <algorithm>
#include <cerrno>

namespace libra {
namespace {

constexpr Duration kAttemptInterval = std::chrono::milliseconds(400);
constexpr Duration kAttemptTimeout = std::chrono::seconds(10);

ConnectError classify_errno() { return errno == ECONNREFUSED ? ConnectError::kRefused : ConnectError::kUnreachable; }

}  // namespace

Connector::Connector(EventLoop& loop, const JobKey& key, const Address& address, const ConnectionIdentity& identity,
                     Duration start_delay, Handlers handlers)
    : loop_(loop),
      key_(key),
      address_(address),
      identity_(identity),
      handlers_(std::move(handlers)),
      timer_(loop, [this] { start_attempt(); }) {
  timer_.start_after(start_delay);
}

void Connector::start_attempt() {
  const TimePoint now = Clock::now();
  timer_.start_at(now + kAttemptInterval);
  attempts_.remove_if([&](const Attempt& attempt) { return now - attempt.start_time > kAttemptTimeout; });
  if (attempts_.size() == kMaxAttemptCount) attempts_.erase(std::next(attempts_.begin()));

  const auto attempt = attempts_.insert(attempts_.end(), {InitiatorHandshake(key_, identity_), now});
  FileDescriptor socket = start_connect(address_);
  if (!socket) return fail_attempt(attempt, classify_errno());
  attempt->socket = std::make_unique<HandshakeSocket>(loop_, std::move(socket), EPOLLOUT, [this, attempt](auto) {
    attempt->has_sent_hello ? receive_challenge(attempt) : send_hello(attempt);
  });
}

void Connector::send_hello(AttemptIterator attempt) {
  attempt->has_sent_hello = true;
  if (!attempt->socket->send_message(attempt->handshake.get_hello())) fail_attempt(attempt, classify_errno());
}

void Connector::receive_challenge(AttemptIterator attempt) {
  const auto challenge = attempt->socket->receive_message(kChallengeSize);
  if (!challenge) return fail_attempt(attempt, ConnectError::kUnreachable);
  if (challenge->size() < kChallengeSize) return;
  const auto outcome = attempt->handshake.handle_challenge(*challenge);
  if (const auto* error = std::get_if<ConnectError>(&outcome)) return fail_attempt(attempt, *error);
  complete_attempt(attempt, std::get<InitiatorHandshake::Result>(outcome));
}

void Connector::complete_attempt(AttemptIterator attempt, const InitiatorHandshake::Result& result) {
  if (!attempt->socket->send_message(result.response)) return fail_attempt(attempt, ConnectError::kUnreachable);
  Connection connection{attempt->socket->release_socket(), identity_, result.keys};
  attempts_.clear();
  timer_.cancel();
  const auto handler = handlers_.on_connection;
  handler(std::move(connection));
}

void Connector::fail_attempt(AttemptIterator attempt, ConnectError error) {
  attempts_.erase(attempt);
  timer_.start_no_later_than(Clock::now() + retry_delay_);
  retry_delay_ = std::min(2 * retry_delay_, kAttemptInterval);
  if (const auto handler = handlers_.on_error) handler(error);
}

}  // namespace libra
