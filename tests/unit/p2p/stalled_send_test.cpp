// Sends that lack a receive, credit or mailbox space, on engines that one thread drives.
#include <gtest/gtest.h>

#include "p2p/clearance_window.h"
#include "p2p/credits.h"
#include "p2p/send_buffer.h"
#include "unit/p2p/local_node.h"

namespace libra {
namespace {

constexpr Duration kTestTimeout = std::chrono::seconds(20);
constexpr std::int64_t kRendezvousSize = 2 * kMiB;
// More than one sender's largest allowance and the window of the pulls admit.
constexpr int kUncreditedCount = 40'000;

template <typename Predicate>
bool poll_until(const Predicate& is_done) {
  for (const TimePoint deadline = Clock::now() + kTestTimeout; Clock::now() < deadline;) {
    if (is_done()) return true;
  }
  return false;
}

std::vector<Request*> list_pointers(const std::vector<Ref<Request>>& requests) {
  std::vector<Request*> pointers(requests.size());
  std::ranges::transform(requests, pointers.begin(), &Ref<Request>::get);
  return pointers;
}

// Rank 1 sends to rank 0.
class StalledSendTest : public testing::Test {
 protected:
  Ref<Request> start_send(Bytes& payload, int tag, SendMode mode = SendMode::kOverlapped) {
    return sender_.start_send(view_buffer(payload), {0, 0, tag}, mode);
  }

  std::vector<Ref<Request>> start_short_sends(int count) {
    std::vector<Ref<Request>> sends(count);
    for (Ref<Request>& send : sends) {
      send = start_send(short_payload_, 0);
      node_.deliver_packets();
    }
    return sends;
  }

  // Completes more sends than the receiver has space for.
  void exhaust_credit() {
    const std::vector<Ref<Request>> sends = start_short_sends(kUncreditedCount);
    const std::vector<Request*> pointers = list_pointers(sends);
    ASSERT_TRUE(poll_until([&] {
      sender_.poll_requests(pointers);
      node_.deliver_packets();
      return std::ranges::all_of(pointers, &Request::is_complete);
    }));
  }

  bool has_arrived(int tag) {
    node_.deliver_packets();
    return std::ranges::any_of(receiver_.list_unreceived_messages(),
                               [&](const UnreceivedMessage& message) { return message.envelope.tag == tag; });
  }

  LocalNode node_{2};
  Engine& receiver_ = node_.get_engine(0);
  Engine& sender_ = node_.get_engine(1);
  Bytes short_payload_ = Bytes(4);
  Bytes long_payload_ = create_payload(kRendezvousSize, 1);
};

TEST_F(StalledSendTest, CancellationOfAMatchedSendSparesALaterSend) {
  Bytes first_output(kRendezvousSize);
  const auto first_receive = receiver_.start_receive(view_buffer(first_output), {0, 1, 1});
  const auto first_send = start_send(long_payload_, 1);
  // These fill the mailbox, so the later send and the cancellation wait in the backlog.
  for (int index = 0; index < 400; ++index) start_send(short_payload_, 0);
  Bytes later_payload = create_payload(kRendezvousSize, 2);
  const auto later_send = start_send(later_payload, 1);
  first_send->cancel();
  node_.wait(*first_receive);
  node_.deliver_packets();
  ASSERT_FALSE(later_send->get_completion().is_cancelled);
  Bytes later_output(kRendezvousSize);
  node_.wait(*receiver_.start_receive(view_buffer(later_output), {0, 1, 1}));
  EXPECT_TRUE(first_output == long_payload_ && later_output == later_payload);
}

TEST_F(StalledSendTest, CancelledSendCompletesWithoutItsReceiver) {
  const auto send = start_send(long_payload_, 1);
  send->cancel();
  ASSERT_TRUE(poll_until([&] {
    sender_.poll_requests(std::array{send.get()});
    return send->is_complete();
  }));
  EXPECT_FALSE(send->get_completion().is_cancelled);
  ASSERT_TRUE(has_arrived(1));
  Bytes output(kRendezvousSize);
  node_.wait(*receiver_.start_receive(view_buffer(output), {0, 1, 1}));
  EXPECT_TRUE(output == long_payload_);
}

class WithdrawnSendTest : public StalledSendTest {
 protected:
  // Returns whether the send is cancelled without a poll of the receiver.
  bool try_cancel_locally() const {
    send_->cancel();
    send_->handle_stall(Clock::now());
    send_->handle_stall(TimePoint::max());
    return send_->is_complete() && send_->get_completion().is_cancelled;
  }

  Ref<Request> start_receive() { return receiver_.start_receive(view_buffer(output_), {0, 1, 1}); }

  void expect_only_next_message(const Request& receive) {
    Bytes payload = create_payload(kRendezvousSize, 2);
    node_.wait(*start_send(payload, 1, SendMode::kSynchronous));
    node_.wait(receive);
    EXPECT_TRUE(output_ == payload);
    EXPECT_FALSE(has_arrived(1));
    EXPECT_EQ(sender_.get_envelope_balance() + receiver_.get_envelope_balance(), 0);
  }

  Bytes output_ = Bytes(kRendezvousSize);
  const Ref<Request> send_ = start_send(long_payload_, 1, SendMode::kSynchronous);
};

TEST_F(WithdrawnSendTest, PostedReceiveSkipsIt) {
  const auto receive = start_receive();
  ASSERT_TRUE(try_cancel_locally());
  expect_only_next_message(*receive);
}

TEST_F(WithdrawnSendTest, LaterReceiveSkipsIt) {
  node_.deliver_packets();
  ASSERT_TRUE(try_cancel_locally());
  expect_only_next_message(*start_receive());
}

TEST_F(WithdrawnSendTest, ProbeSkipsItWhileItsCancellationIsInTheBacklog) {
  for (int index = 0; index < 4000; ++index) start_send(short_payload_, 0);
  ASSERT_TRUE(try_cancel_locally());
  EXPECT_FALSE(receiver_.test_probe({0, 1, 1}));
  expect_only_next_message(*start_receive());
}

TEST_F(WithdrawnSendTest, CancellationFromTheBacklogRemovesItsEnvelope) {
  for (int index = 0; index < 4000; ++index) start_send(short_payload_, 0);
  ASSERT_TRUE(try_cancel_locally());
  node_.deliver_packets();
  EXPECT_EQ(receiver_.list_unreceived_messages().size(), 4000);
}

TEST_F(WithdrawnSendTest, CancellationFromTheBacklogSparesAQueuedSendThatReusesItsSlot) {
  const auto receive = start_receive();
  std::vector<Ref<Request>> sends(4000);
  for (Ref<Request>& send : sends) send = start_send(short_payload_, 1, SendMode::kSynchronous);
  ASSERT_TRUE(try_cancel_locally());
  node_.deliver_packets();
  EXPECT_TRUE(
      std::ranges::none_of(sends, [](const Ref<Request>& send) { return send->get_completion().is_cancelled; }));
  EXPECT_EQ(receiver_.list_unreceived_messages().size(), sends.size() - 1);
}

// A negative sum would hide another envelope in flight from MPI_Finalize.
TEST_F(WithdrawnSendTest, EnvelopeBalanceDoesNotBecomeNegative) {
  node_.deliver_packets();
  ASSERT_TRUE(try_cancel_locally());
  EXPECT_EQ(sender_.get_envelope_balance() + receiver_.get_envelope_balance(), 1);
  node_.deliver_packets();
  EXPECT_EQ(sender_.get_envelope_balance() + receiver_.get_envelope_balance(), 0);
}

TEST_F(WithdrawnSendTest, ProbedMessageIsNotWithdrawn) {
  ASSERT_TRUE(receiver_.test_probe({0, 1, 1}));
  const MatchedMessage message = receiver_.take_message({0, 1, 1});
  ASSERT_FALSE(try_cancel_locally());
  node_.wait(*receiver_.start_matched_receive(view_buffer(output_), message));
  EXPECT_TRUE(output_ == long_payload_);
  EXPECT_FALSE(send_->get_completion().is_cancelled);
}

TEST_F(StalledSendTest, CancellationThatTheReceiverConfirmedSucceeds) {
  const auto send = start_send(long_payload_, 1);
  send->cancel();
  receiver_.poll();
  send->handle_stall(Clock::now());
  send->handle_stall(TimePoint::max());
  node_.wait(*send);
  EXPECT_TRUE(send->get_completion().is_cancelled);
  EXPECT_FALSE(has_arrived(1));
}

TEST_F(StalledSendTest, TestStagesASendWhileOtherMessagesArrive) {
  const auto send = start_send(long_payload_, 1);
  EXPECT_TRUE(poll_until([&] {
    sender_.start_receive(view_buffer(short_payload_), {0, 0, 0});
    receiver_.poll();
    receiver_.start_send(view_buffer(short_payload_), {0, 1, 0}, SendMode::kStandard);
    sender_.poll_requests(std::array{send.get()});
    return send->is_complete();
  }));
}

TEST_F(StalledSendTest, WaitStagesASendWhileOtherRequestsProgress) {
  struct BusyTask final : Task {
    bool advance() override {
      if (Clock::now() >= deadline) mark_complete();
      return true;
    }
    TimePoint deadline = Clock::now() + kTestTimeout;
  };
  const auto task = make_ref<BusyTask>();
  sender_.start_task(task);
  sender_.wait(*start_send(long_payload_, 1, SendMode::kStandard));
  EXPECT_FALSE(task->is_complete());
}

TEST_F(StalledSendTest, UnawaitedSendsLeaveTheSendBufferToAwaitedOnes) {
  Bytes payload(kSendBufferLimit);
  ASSERT_TRUE(start_send(payload, 0, SendMode::kBuffered)->is_complete());
  const auto send = start_send(long_payload_, 1);
  EXPECT_TRUE(poll_until([&] {
    sender_.poll_requests(std::array{send.get()});
    return send->is_complete();
  }));
}

TEST_F(StalledSendTest, FinalizeReleasesAllEnvelopes) {
  exhaust_credit();
  start_send(short_payload_, 1);
  EXPECT_FALSE(has_arrived(1));
  sender_.release_deferred_sends();
  EXPECT_TRUE(has_arrived(1));
}

TEST_F(StalledSendTest, DeferredSendIsCancelledWithoutItsReceiver) {
  exhaust_credit();
  const auto send = start_send(long_payload_, 1, SendMode::kSynchronous);
  send->cancel();
  EXPECT_TRUE(send->is_complete() && send->get_completion().is_cancelled);
}

TEST_F(StalledSendTest, ReceivesTakeDeferredMessagesInBatches) {
  exhaust_credit();
  const auto count_packets = [&] { return receiver_.get_inspector().list_peer_traffic().at(0).sent_packet_count; };
  const std::uint32_t initial_packet_count = count_packets();
  for (int index = 0; index < kUncreditedCount; ++index) {
    node_.wait(*receiver_.start_receive(view_buffer(short_payload_), {0, 1, 0}));
  }
  EXPECT_LT(count_packets() - initial_packet_count, kUncreditedCount / 10);
}

TEST_F(StalledSendTest, StalledReceivePullsItsMessage) {
  exhaust_credit();
  start_send(short_payload_, 1);
  const auto receive = receiver_.start_receive(view_buffer(short_payload_), {0, kAnySource, 1});
  EXPECT_TRUE(poll_until([&] {
    receiver_.poll_requests(std::array{receive.get()});
    sender_.poll();
    return receive->is_complete();
  }));
}

TEST_F(StalledSendTest, MessagesOfCollectivesDoNotSuppressAPull) {
  constexpr ContextId kLibraryContext = 1;
  exhaust_credit();
  start_send(short_payload_, 1);
  Bytes output(short_payload_.size());
  const auto receive = receiver_.start_receive(view_buffer(output), {0, 1, 1});
  EXPECT_TRUE(poll_until([&] {
    sender_.start_send(view_buffer(short_payload_), {kLibraryContext, 0, 0}, SendMode::kLibrary);
    node_.wait(*receiver_.start_receive(view_buffer(output), {kLibraryContext, 1, 0}));
    receiver_.poll_requests(std::array{receive.get()});
    sender_.poll();
    return receive->is_complete();
  }));
}

TEST_F(StalledSendTest, ReceiveWakesTheProgressThreadOfASilentSender) {
  const auto take_request = [&] { return node_.get_segment().wait_for_progress_request(1, Duration::zero()); };
  const Ref<Request> send = start_send(long_payload_, 0);
  Bytes output(long_payload_.size());
  const Ref<Request> receive = receiver_.start_receive(view_buffer(output), {0, 1, 0});
  EXPECT_FALSE(take_request());
  EXPECT_TRUE(poll_until([&] {
    receiver_.poll_requests(std::array{receive.get()});
    return take_request();
  }));
  node_.wait(*receive);
  EXPECT_EQ(output, long_payload_);
}

TEST_F(StalledSendTest, StalledProbePullsItsMessage) {
  exhaust_credit();
  start_send(short_payload_, 1);
  EXPECT_TRUE(poll_until([&] {
    sender_.poll();
    return receiver_.test_probe({0, 1, 1}).has_value();
  }));
}

TEST_F(StalledSendTest, PullForAnotherTagTakesNothing) {
  exhaust_credit();
  start_send(short_payload_, 1);
  const auto receive = receiver_.start_receive(view_buffer(short_payload_), {0, 1, 2});
  receiver_.poll_requests(std::array{receive.get()});
  EXPECT_FALSE(has_arrived(1));
}

// The earlier senders have taken the whole budget. Returns whether a receive overtakes `count` short sends of a later
// one.
bool can_send_after_earlier_senders(int count, bool do_earlier_senders_poll) {
  constexpr int kEarlierSenderCount = 4;
  LocalNode node(128);
  Engine& receiver = node.get_engine(0);
  for (int rank = 2; rank < 2 + kEarlierSenderCount; ++rank) {
    Bytes payload(kMaxEagerSize);
    node.get_engine(rank).start_send(view_buffer(payload), {0, 0, 0}, SendMode::kStandard);
    node.wait(*receiver.start_receive(view_buffer(payload), {0, rank, 0}));
    node.deliver_packets();
  }
  Engine& sender = node.get_engine(1);
  Bytes payload(4);
  std::vector<Ref<Request>> sends;
  for (int index = 0; index <= count; ++index) {
    sends.push_back(sender.start_send(view_buffer(payload), {0, 0, index == count ? 1 : 0}, SendMode::kStandard));
  }
  const std::vector<Request*> pointers = list_pointers(sends);
  return poll_until([&] {
    sender.poll_requests(pointers);
    for (int rank = 2; do_earlier_senders_poll && rank < 2 + kEarlierSenderCount; ++rank) node.get_engine(rank).poll();
    return receiver.test_probe({0, 1, 1}) && std::ranges::all_of(pointers, &Request::is_complete);
  });
}

TEST(ExhaustedBudget, ServesALaterSender) { EXPECT_TRUE(can_send_after_earlier_senders(10'000, true)); }

TEST(ExhaustedBudget, ServesALaterSenderWhileEarlierOnesCompute) {
  EXPECT_TRUE(can_send_after_earlier_senders(4000, false));
}

TEST(ClearanceWindow, OverflowGrowsOnlyAfterATimeoutWithoutData) {
  ClearanceWindow window;
  window.record_clearance(ClearanceWindow::kWindowSize + 2 * ClearanceWindow::kOverflowSize);
  const TimePoint start_time = Clock::now();
  window.handle_stall(start_time, false);
  window.record_arrival(1);
  window.handle_stall(start_time + ClearanceWindow::kDataTimeout, false);
  EXPECT_TRUE(window.is_overflow_full());
  window.handle_stall(start_time + 2 * ClearanceWindow::kDataTimeout, false);
  EXPECT_FALSE(window.is_overflow_full());
}

TEST(BlockedTask, IsNotAdvancedUntilItsRequestCompletes) {
  struct CountingTask final : Task {
    bool advance() override {
      ++advance_count;
      if (request->is_complete()) mark_complete();
      return is_complete();
    }
    Request* get_blocking_request() const override { return request.get(); }
    Ref<Request> request;
    int advance_count = 0;
  };
  LocalNode node(1);
  Engine& engine = node.get_engine(0);
  Bytes payload(4);
  const auto task = make_ref<CountingTask>();
  task->request = engine.start_receive(view_buffer(payload), {0, 0, 0});
  engine.start_task(task);
  for (int index = 0; index < 100; ++index) engine.poll();
  engine.start_send(view_buffer(payload), {0, 0, 0}, SendMode::kStandard);
  engine.wait(*task);
  EXPECT_EQ(task->advance_count, 2);
}

}  // namespace
}  // namespace libra
