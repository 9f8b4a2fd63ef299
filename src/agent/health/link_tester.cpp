#include "agent/health/link_tester.h"

#include "agent/monitoring/node_sample.h"

namespace libra {
namespace {

constexpr std::size_t kPaddingSize = 32 * kKiB;  // several jumbo frames
// Covers a connection whose first two packets are lost.
constexpr Duration kTestTimeout = std::chrono::seconds(4);

}  // namespace

LinkTester::LinkTester(EventLoop& loop, const LinkSetConfig& links, std::function<void()> on_finished)
    : sample_(list_sample_nodes(links.node_index, static_cast<int>(links.node_addresses.size()))),
      on_finished_(std::move(on_finished)),
      links_(loop, links.select_plane(Plane::kLinkTest), std::bind_front(&LinkTester::handle_message, this)),
      timer_(loop, [this] { finish_test(State::kFailed); }) {}

// With one peer, the result would be the same at both ends.
void LinkTester::start_test() {
  if (state_ != State::kUntested || sample_.size() < 2) return;
  state_ = State::kTesting;
  for (const int node_index : sample_) send_message(node_index, false);
  timer_.start_after(kTestTimeout);
}

void LinkTester::send_message(int node_index, bool is_reply) {
  links_.send(node_index, encode(std::pair(is_reply, Bytes(kPaddingSize))));
  links_.flush();
}

void LinkTester::handle_message(int node_index, ByteView message) {
  const bool is_reply = decode<std::pair<bool, Bytes>>(message).first;
  is_reply ? finish_test(State::kPassed) : send_message(node_index, true);
}

void LinkTester::finish_test(State result) {
  if (!is_testing()) return;
  state_ = result;
  on_finished_();
}

}  // namespace libra
