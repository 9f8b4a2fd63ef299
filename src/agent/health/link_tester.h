// Tells the ends of a cut link apart. A host that loses large packets or new connections looks like a cut to whichever
// node needs it first, so after that verdict each end exchanges a large message with a sample of the nodes.
// Without a test it opens no connection.
#pragma once

#include "network/link_set.h"

namespace libra {

class LinkTester {
 public:
  // The plane of `links` is set here. `on_finished` runs at the first reply, or after a timeout.
  LinkTester(EventLoop& loop, const LinkSetConfig& links, std::function<void()> on_finished);

  void start_test();
  bool is_testing() const { return state_ == State::kTesting; }
  // Whether the test has ended without a reply.
  bool is_isolated() const { return state_ == State::kFailed; }

 private:
  enum class State : std::uint8_t { kUntested, kTesting, kPassed, kFailed };

  void send_message(int node_index, bool is_reply);
  void handle_message(int node_index, ByteView message);
  void finish_test(State result);

  std::vector<int> sample_;
  std::function<void()> on_finished_;
  State state_ = State::kUntested;
  LinkSet links_;
  Timer timer_;
};

}  // namespace libra
