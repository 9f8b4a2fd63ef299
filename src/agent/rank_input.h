#pragma once

#include <functional>

#include "agent/launcher_protocol.h"
#include "process/stream_writer.h"

namespace libra {

// Pulls the launcher's stdin, from its first byte, into the stdin pipe of rank 0. It holds one part at a time, so a
// rank that does not read stops the transfer.
class RankInput {
 public:
  using RequestSender = std::function<void(const InputRequest&)>;

  RankInput(EventLoop& loop, std::uint64_t epoch, FileDescriptor pipe, RequestSender send_request)
      : next_request_{epoch, 0},
        send_request_(std::move(send_request)),
        writer_(loop, std::move(pipe), [this] { request_next_part(); }) {
    request_next_part();
  }

  void handle_reply(const InputReply& reply) {
    if (reply.epoch != next_request_.epoch) return;
    if (reply.bytes.empty()) return writer_.close_destination();
    next_request_.offset += reply.bytes.size();
    writer_.write_bytes(reply.bytes);
  }

 private:
  void request_next_part() const {
    if (writer_.is_open()) send_request_(next_request_);
  }

  InputRequest next_request_;
  RequestSender send_request_;
  StreamWriter writer_;
};

}  // namespace libra
