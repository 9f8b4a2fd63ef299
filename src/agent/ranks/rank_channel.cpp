#include "agent/ranks/rank_channel.h"

namespace libra {

RankChannel::RankChannel(EventLoop& loop, ControlSocket socket, std::function<void(ControlMessage)> on_message)
    : socket_(std::move(socket)), on_message_(std::move(on_message)) {
  watch_.emplace(loop, socket_.get_descriptor(), EPOLLIN, [this](std::uint32_t) { read_messages(); });
}

bool RankChannel::send_message(const ControlMessage& message) const {
  return socket_.send_message(message.service, message.body, message.attachment.get(), /*should_block=*/false);
}

void RankChannel::read_messages() {
  while (auto message = socket_.receive_message()) on_message_(std::move(*message));
  if (socket_.is_closed()) watch_.reset();
}

}  // namespace libra
