#include "agent/images/image_channels.h"

namespace libra {
namespace {

constexpr std::uint64_t kMaxUnansweredRoundCount = 16;

}  // namespace

ImageSocket ImageChannels::add_rank(int local_index) {
  auto [agent_end, rank_end] = ImageSocket::create_pair();
  add_channel(local_index, std::move(agent_end));
  return std::move(rank_end);
}

// A held rank has answered all requests.
ImageChannels::Connections ImageChannels::release_ranks() {
  Connections connections;
  for (auto& [local_index, channel] : std::exchange(channels_, {})) {
    channel.watch.reset();
    connections.sockets.push_back(std::move(channel.socket));
  }
  return connections;
}

void ImageChannels::adopt_ranks(Connections connections) {
  for (int local_index = 0; local_index < std::ssize(connections.sockets); ++local_index)
    add_channel(local_index, std::move(connections.sockets[local_index])).is_ready = true;
  send_to_all_ranks(ImageMessageKind::kAdopt);
}

ImageChannels::Channel& ImageChannels::add_channel(int local_index, ImageSocket socket) {
  Channel& channel = channels_.try_emplace(local_index, std::move(socket)).first->second;
  channel.watch.emplace(loop_, channel.socket.get_descriptor(), EPOLLIN,
                        [this, local_index](std::uint32_t) { read_messages(local_index); });
  return channel;
}

std::optional<std::string> ImageChannels::find_permanent_refusal(int local_index) const {
  const auto entry = channels_.find(local_index);
  return entry == channels_.end() ? std::nullopt : entry->second.permanent_refusal;
}

bool ImageChannels::is_congested(int local_index) const {
  return round_ - channels_.at(local_index).answered_round > kMaxUnansweredRoundCount;
}

void ImageChannels::send_request(int local_index, ImageMessage request, int file) {
  request.round = round_;
  channels_.at(local_index).socket.send_message(request, file);
}

void ImageChannels::send_to_all_ranks(ImageMessageKind kind) {
  for (const auto& [local_index, channel] : channels_) send_request(local_index, {.kind = kind});
}

void ImageChannels::read_messages(int local_index) {
  const auto entry = channels_.find(local_index);
  if (entry == channels_.end()) return;
  Channel& channel = entry->second;
  while (const auto delivery = channel.socket.receive_message()) {
    const ImageMessage& message = delivery->message;
    channel.is_ready |= message.kind == ImageMessageKind::kReady || message.kind == ImageMessageKind::kRestored;
    channel.answered_round = std::max(channel.answered_round, message.round);
    if (message.kind == ImageMessageKind::kRefused && message.is_permanent)
      channel.permanent_refusal = message.get_text();
    if (message.round == round_) on_answer_(local_index, message);
  }
  if (channel.socket.is_closed()) channel.watch.reset();
}

}  // namespace libra
