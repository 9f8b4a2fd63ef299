#include "launcher/relay_stream.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <climits>
#include <random>
#include <thread>

#include "process/descriptors.h"

namespace libra {
namespace {

// Loses, duplicates and reorders messages.
class LossyTransport {
 public:
  void send_message(const RelayMessage& message) { messages_.insert(messages_.end(), random_() % 3, message); }

  void deliver_message(StreamSender& sender, StreamReceiver& receiver) {
    if (messages_.empty()) return;
    std::swap(messages_[random_() % messages_.size()], messages_.back());
    const RelayMessage message = std::move(messages_.back());
    messages_.pop_back();
    if (const auto* chunk = std::get_if<StreamChunk>(&message)) return receiver.handle_chunk(*chunk);
    sender.handle_acknowledgement(std::get<StreamAcknowledgement>(message));
  }

 private:
  std::mt19937 random_{1};
  std::vector<RelayMessage> messages_;
};

TEST(RelayStream, DeliversEveryByteOnceOverALossyTransport) {
  std::string expected;
  for (int number = 0; number < 500'000; ++number) expected += std::to_string(number);
  std::string actual;
  Pipe input = create_pipe();
  Pipe output = create_pipe();
  const std::jthread writer([&, pipe = std::move(input.write_end)] { write_blocking(pipe.get(), expected); });
  std::jthread reader([&] {
    std::array<char, 1000> buffer{};
    for (ssize_t size = 0; (size = ::read(output.read_end.get(), buffer.data(), buffer.size())) > 0;) {
      actual.append(buffer.data(), size);
    }
  });
  EventLoop loop;
  LossyTransport transport;
  const RelaySender send = std::bind_front(&LossyTransport::send_message, &transport);
  StreamSender sender(loop, StreamId::kOutput, std::move(input.read_end), send);
  StreamReceiver receiver(loop, StreamId::kOutput, std::move(output.write_end), send);
  while (!sender.is_finished()) {
    loop.run_once(Duration::zero());
    sender.retransmit_chunk();
    for (int count = 0; count < 2; ++count) transport.deliver_message(sender, receiver);
  }
  reader.join();
  EXPECT_TRUE(actual == expected);
}

TEST(RelayStream, AChunkOfALargeReadEndsWithALine) {
  Pipe input = create_pipe();
  const std::string lines(PIPE_BUF, '\n');
  write_blocking(input.write_end.get(), lines + "prompt");
  EventLoop loop;
  std::vector<std::string> chunks;
  StreamSender sender(loop, StreamId::kOutput, std::move(input.read_end),
                      [&](const RelayMessage& message) { chunks.push_back(std::get<StreamChunk>(message).bytes); });
  loop.run_once();
  sender.handle_acknowledgement({StreamId::kOutput, 0});
  sender.retransmit_chunk();
  EXPECT_TRUE(chunks == (std::vector<std::string>{lines, "prompt"}));
}

TEST(RelayStream, ABlockedReceiverAnswersARepeatedChunk) {
  Pipe input = create_pipe();
  Pipe output = create_pipe();
  write_blocking(output.write_end.get(), std::string(::fcntl(output.write_end.get(), F_GETPIPE_SZ), 'x'));
  write_blocking(input.write_end.get(), "line\n");
  EventLoop loop;
  StreamChunk chunk;
  StreamSender sender(loop, StreamId::kOutput, std::move(input.read_end),
                      [&](const RelayMessage& message) { chunk = std::get<StreamChunk>(message); });
  StreamReceiver receiver(loop, StreamId::kOutput, std::move(output.write_end), [&](const RelayMessage& message) {
    sender.handle_acknowledgement(std::get<StreamAcknowledgement>(message));
  });
  loop.run_once();
  receiver.handle_chunk(chunk);
  for (int count = 0; count < 3; ++count) sender.retransmit_chunk();
  EXPECT_EQ(sender.get_unanswered_time(), 2 * kRelayRetryInterval);
  receiver.handle_chunk(chunk);
  EXPECT_EQ(sender.get_unanswered_time(), Duration::zero());
  EXPECT_TRUE(sender.has_undelivered_bytes());
}

}  // namespace
}  // namespace libra
