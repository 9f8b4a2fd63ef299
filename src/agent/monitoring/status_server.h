#pragma once

#include <functional>

#include "network/event_loop.h"
#include "transport/job_socket.h"

namespace libra {

// Sends each client of the status socket one text. Clients that connect during a survey share its result.
class StatusServer {
 public:
  using ReplyHandler = std::function<void(const std::string& text)>;

  StatusServer(EventLoop& loop, std::uint64_t job_id, std::function<void(const ReplyHandler&)> collect_status)
      : collect_status_(std::move(collect_status)),
        listener_(open_job_listener(JobSocketKind::kStatus, job_id)),
        watch_(loop, listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_client(); }) {}

 private:
  static constexpr std::size_t kMaxClientCount = 16;

  void accept_client() {
    std::optional<ControlSocket> client = accept_job_client(listener_.get());
    if (!client || clients_.size() == kMaxClientCount) return;
    clients_.push_back(std::move(*client));
    if (clients_.size() == 1) collect_status_([this](const std::string& text) { reply(text); });
  }

  void reply(const std::string& text) {
    for (const ControlSocket& client : std::exchange(clients_, {})) {
      client.send_message(ControlService::kDeadlock, encode(text), -1, false);
    }
  }

  std::function<void(const ReplyHandler&)> collect_status_;
  FileDescriptor listener_;
  Watch watch_;
  std::vector<ControlSocket> clients_;
};

}  // namespace libra
