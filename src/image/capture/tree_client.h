// The rank's side of process_tree.h during a save. After a refusal the methods do nothing, and return 0.
#pragma once

#include <optional>

#include "image/capture/inheritance.h"
#include "image/capture/refusal.h"

namespace libra::image {

// The destructor thaws the other members.
class TreeClient {
 public:
  TreeClient(Inheritance& inheritance, Refusal& refusal) : inheritance_(inheritance), refusal_(refusal) {}

  // Updates the tree of the inheritance.
  void freeze_members();
  // They return an upper bound of the size of ImageHeader::wrapper_image, and that size.
  std::uint64_t inspect_members();
  std::uint64_t capture_members(int file, std::uint64_t image_offset);

 private:
  pid_t find_top_process();
  void add_member(pid_t pid);
  void freeze_member(std::size_t index);
  std::optional<ImageSocket::Delivery> request_freeze(std::size_t index);
  std::uint64_t receive_byte_count(std::size_t index);
  void handle_refusal(std::size_t index, const std::optional<ImageSocket::Delivery>& answer);
  void refuse_member(pid_t pid, const char* cause);

  Inheritance& inheritance_;
  ProcessTree& tree_ = inheritance_.tree;
  const ProcessTree previous_tree_ = tree_;
  Refusal& refusal_;
  std::array<std::optional<ImageSocket>, kMaxTreeSize> sockets_;  // by member
};

}  // namespace libra::image
