#pragma once

#include "network/channel.h"
#include "network/event_loop.h"
#include "network/frame.h"
#include "network/socket.h"

namespace libra {

// A socket whose peer has proven the job key. Its next bytes are frames.
struct Connection {
  FileDescriptor socket;
  ConnectionIdentity identity;
  SessionKeys keys;
};

// A socket during the handshake. It reads no byte beyond the current message.
class HandshakeSocket {
 public:
  HandshakeSocket(EventLoop& loop, FileDescriptor socket, std::uint32_t events, Watch::Handler handler)
      : socket_(std::move(socket)), watch_(std::in_place, loop, socket_.get(), events, std::move(handler)) {}

  // Returns false, with errno set, on failure. A handshake message always fits in the socket's buffer.
  bool send_message(ByteView message) {
    watch_->set_events(EPOLLIN);
    input_.clear();
    return write_socket(socket_, {&message, 1}) == message.size();
  }

  // Reads more of a message of `size` bytes. Returns all that has arrived, or nothing if the connection has ended.
  std::optional<ByteView> receive_message(std::size_t size) {
    const std::size_t old_size = input_.size();
    input_.resize(size);
    const auto byte_count = read_socket(socket_, std::span(input_).subspan(old_size));
    if (!byte_count) return std::nullopt;
    input_.resize(old_size + *byte_count);
    return input_;
  }

  FileDescriptor release_socket() {
    watch_.reset();
    return std::move(socket_);
  }

 private:
  FileDescriptor socket_;
  std::optional<Watch> watch_;
  Bytes input_;
};

}  // namespace libra
