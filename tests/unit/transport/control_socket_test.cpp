#include "transport/control_socket.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/resource.h>

#include <thread>

namespace libra {
namespace {

Bytes create_body(std::size_t byte_count) {
  Bytes body(byte_count);
  for (std::size_t index = 0; index < byte_count; ++index) body[index] = static_cast<std::byte>(index % 251);
  return body;
}

ControlMessage wait_for_message(ControlSocket& socket) {
  for (pollfd request{socket.get_descriptor(), POLLIN};; ::poll(&request, 1, -1)) {
    if (std::optional<ControlMessage> message = socket.receive_message()) return std::move(*message);
  }
}

TEST(ControlSocket, CarriesBodiesOfAnySizeWithTheirAttachments) {
  for (const bool should_block : {true, false}) {
    for (const std::size_t byte_count : {0, 1, 4096, 4097, 128 << 10, (128 << 10) + 1, 3 << 20}) {
      auto sockets = ControlSocket::create_pair();
      const Bytes body = create_body(byte_count);
      const std::jthread thread(
          [&] { EXPECT_TRUE(sockets.first.send_message(ControlService::kLink, body, STDERR_FILENO, should_block)); });
      const ControlMessage message = wait_for_message(sockets.second);
      EXPECT_TRUE(message.service == ControlService::kLink && message.body == body && message.attachment) << byte_count;
    }
  }
}

TEST(ControlSocket, CarriesLongBodiesWithoutAFreeDescriptor) {
  const Bytes body = create_body(64 << 10);
  rlimit original_limit{};
  ::getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit limit{0, original_limit.rlim_max};
  for (const bool should_block : {true, false}) {
    auto [sender, receiver] = ControlSocket::create_pair();
    ::setrlimit(RLIMIT_NOFILE, &limit);
    sender.send_message(ControlService::kDeadlock, body, -1, should_block);
    const std::optional<ControlMessage> message = receiver.receive_message();
    ::setrlimit(RLIMIT_NOFILE, &original_limit);
    EXPECT_TRUE(message && message->body == body);
  }
}

}  // namespace
}  // namespace libra
