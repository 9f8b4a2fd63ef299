#pragma once

#include <functional>
#include <map>

#include "image/image_protocol.h"
#include "network/event_loop.h"

namespace libra {

// The agent's ends of the image sockets of its ranks; see image/image_protocol.h.
class ImageChannels {
 public:
  using AnswerHandler = std::function<void(int local_index, const ImageMessage& answer)>;

  // See moves/held_ranks.h.
  struct Connections {
    std::vector<ImageSocket> sockets;  // by local index
  };

  // `on_answer` gets the answers to the requests of the current round.
  ImageChannels(EventLoop& loop, AnswerHandler on_answer) : loop_(loop), on_answer_(std::move(on_answer)) {}

  // Returns the rank's end.
  ImageSocket add_rank(int local_index);
  Connections release_ranks();
  // Sends kAdopt.
  void adopt_ranks(Connections connections);
  // Whether the rank has finished MPI_Init, or has been restored.
  bool is_ready(int local_index) const { return channels_.contains(local_index) && channels_.at(local_index).is_ready; }
  // Why the rank can never be saved, or nothing.
  std::optional<std::string> find_permanent_refusal(int local_index) const;
  // Whether the rank has left so many requests unread that its socket could drop a kThaw.
  bool is_congested(int local_index) const;

  void start_round() { ++round_; }
  // Sets the round of `request`. A rank that has closed its socket gives no answer.
  void send_request(int local_index, ImageMessage request, int file = -1);
  void send_to_all_ranks(ImageMessageKind kind);
  void read_messages(int local_index);

 private:
  struct Channel {
    explicit Channel(ImageSocket agent_end) : socket(std::move(agent_end)) {}

    ImageSocket socket;
    std::optional<Watch> watch;
    bool is_ready = false;
    std::uint64_t answered_round = 1;
    std::optional<std::string> permanent_refusal;
  };

  Channel& add_channel(int local_index, ImageSocket socket);

  EventLoop& loop_;
  AnswerHandler on_answer_;
  std::uint64_t round_ = 1;  // a restore uses the first one
  std::map<int, Channel> channels_;
};

}  // namespace libra
