#pragma once

#include <gtest/gtest.h>

#include "network/link_set.h"
#include "support/numbered_messages.h"

namespace libra {

using namespace std::chrono_literals;

inline FileDescriptor open_loopback_socket() { return open_listening_socket(create_loopback_address()); }

// Two listeners on the loopback interface, with one key and one loop.
class NetworkTest : public testing::Test {
 protected:
  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    for (const TimePoint deadline = Clock::now() + timeout; !condition(); loop_.run_once(5ms)) {
      if (Clock::now() > deadline) return false;
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // The set checks what it receives against the stream of the other node.
  LinkSet& create_link_set(int node_index, const Channel& channel = {}) {
    return links_[node_index].emplace(
        loop_, LinkSetConfig{&listeners_[node_index], channel, node_index, addresses_},
        [this](int source, ByteView message) { streams_[source].record_message(message); });
  }

  void create_link_sets() {
    for (const int node_index : {0, 1}) create_link_set(node_index);
  }

  void send_messages(int node_index, int message_count) {
    for (int index = 0; index < message_count; ++index) {
      links_[node_index]->send(1 - node_index, streams_[node_index].create_next_message());
    }
    links_[node_index]->flush();
  }

  void expect_delivery(Duration timeout = 60s) {
    ASSERT_TRUE(run_until([&] { return streams_[0].is_complete() && streams_[1].is_complete(); }, timeout));
    ASSERT_TRUE(run_until([&] { return links_[0]->is_acknowledged() && links_[1]->is_acknowledged(); }));
    for (const NumberedMessages& stream : streams_) {
      EXPECT_EQ(stream.received_count, stream.sent_count);
      EXPECT_EQ(stream.mismatch_count, 0);
    }
  }

  EventLoop loop_;
  JobKey key_ = generate_job_key();
  std::array<Listener, 2> listeners_{Listener(loop_, key_, open_loopback_socket()),
                                     Listener(loop_, key_, open_loopback_socket())};
  std::vector<Address> addresses_{listeners_[0].get_address(), listeners_[1].get_address()};
  std::array<NumberedMessages, 2> streams_{{{.stream_id = 0}, {.stream_id = 1}}};  // By sender.
  std::array<std::optional<LinkSet>, 2> links_;
};

}  // namespace libra
