#include "process/message_stream.h"

#include <array>

#include "base/codec.h"
#include "process/descriptors.h"

namespace libra {

std::pair<DuplexDescriptors, DuplexDescriptors> create_duplex_pair() {
  Pipe forward = create_pipe();
  Pipe backward = create_pipe();
  return {DuplexDescriptors{std::move(backward.read_end), std::move(forward.write_end)},
          DuplexDescriptors{std::move(forward.read_end), std::move(backward.write_end)}};
}

std::string frame_message(ByteView message) {
  const Bytes frame = encode(message);
  return {reinterpret_cast<const char*>(frame.data()), frame.size()};
}

MessageStream::MessageStream(EventLoop& loop, DuplexDescriptors descriptors, std::function<void(ByteView)> on_message,
                             std::function<void()> on_closed)
    : source_(std::move(descriptors.read_end)),
      writer_(loop, std::move(descriptors.write_end)),
      on_message_(std::move(on_message)),
      on_closed_(std::move(on_closed)) {
  watch_.emplace(loop, source_.get(), EPOLLIN, [this](std::uint32_t) { read_messages(); });
}

void MessageStream::read_messages() {
  std::array<std::byte, 64 * kKiB> buffer;
  const ssize_t byte_count = ::read(source_.get(), buffer.data(), buffer.size());
  if (byte_count <= 0) {
    watch_.reset();
    return on_closed_();
  }
  received_bytes_.insert(received_bytes_.end(), buffer.begin(), buffer.begin() + byte_count);
  while (received_bytes_.size() >= sizeof(std::uint32_t)) {
    ByteView input = received_bytes_;
    const std::size_t message_size = codec::read_new_value<std::uint32_t>(input);
    if (input.size() < message_size) return;
    on_message_(input.first(message_size));
    received_bytes_.erase(received_bytes_.begin(), received_bytes_.end() - (input.size() - message_size));
  }
}

}  // namespace libra
