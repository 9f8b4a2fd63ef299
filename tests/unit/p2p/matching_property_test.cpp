// Random sends, receives, probes and cancellations must match exactly as two linear lists would.
#include <gtest/gtest.h>

#include <list>

#include "unit/p2p/local_node.h"

namespace libra {
namespace {

constexpr int kSenderCount = 3;

bool is_match(const Envelope& receive, const Envelope& message) {
  return receive.context == message.context && (receive.peer == kAnySource || receive.peer == message.peer) &&
         (receive.tag == kAnyTag || receive.tag == message.tag);
}

struct Operation {
  Envelope envelope;  // peer is the source
  Bytes buffer;
  Ref<Request> request;
  const Operation* partner = nullptr;
};

class ReferenceMatcher {
 public:
  void add_message(Operation& message) {
    const auto receive = std::ranges::find_if(
        posted_, [&](const Operation* candidate) { return is_match(candidate->envelope, message.envelope); });
    if (receive == posted_.end()) return unexpected_.push_back(&message);
    (*receive)->partner = &message;
    posted_.erase(receive);
  }

  void add_receive(Operation& receive) {
    receive.partner = probe(receive.envelope);
    if (receive.partner == nullptr) return posted_.push_back(&receive);
    unexpected_.remove(receive.partner);
  }

  const Operation* probe(const Envelope& envelope) const {
    const auto message = std::ranges::find_if(
        unexpected_, [&](const Operation* candidate) { return is_match(envelope, candidate->envelope); });
    return message == unexpected_.end() ? nullptr : *message;
  }

  bool is_unexpected(const Operation& message) const { return std::ranges::count(unexpected_, &message) > 0; }
  void remove_message(const Operation& message) { unexpected_.remove(&message); }

  Operation* take_posted_receive() {
    if (posted_.empty()) return nullptr;
    Operation* receive = posted_.front();
    posted_.pop_front();
    return receive;
  }

 private:
  std::list<Operation*> posted_;
  std::list<const Operation*> unexpected_;
};

// The outcome of matching depends only on the order of arrivals and the order of receives. The scenario fixes the
// former by delivering all packets whenever the sender changes, and leaves every other interleaving random.
//
// With `is_congested`, unreceived messages of another context leave no credit, so the order of arrivals depends on the
// pulls. It then matters only within one sender, because there is either one sender or no kAnySource.
class Scenario {
 public:
  Scenario(int seed, bool is_congested)
      : random_(seed),
        send_percent_(30 + seed % 6 * 10),
        is_congested_(is_congested),
        sender_count_(is_congested && seed % 2 == 0 ? 1 : kSenderCount),
        node_(kSenderCount + 1, seed % 5 == 0) {}

  void run() {
    const int filler_count = is_congested_ ? 3000 + draw(8000) : 0;
    Bytes filler(kKiB);
    for (int index = 0; index < filler_count; ++index) {
      node_.get_engine(1 + index % sender_count_).start_send(view_buffer(filler), {4, 0, 0}, SendMode::kBuffered);
      if (index % 16 == 0) node_.deliver_packets();
    }
    const auto receive_fillers = [&](int count) {
      for (; count > 0; --count)
        node_.wait(*node_.get_engine(0).start_receive(view_buffer(filler), {4, kAnySource, 0}));
    };
    for (int step = 0; step < 400; ++step) {
      run_step();
      if (step == 300) receive_fillers(filler_count / 2);
    }
    for (ContextId context : {0, 2}) {
      while (const Operation* message = reference_.probe({context, kAnySource, kAnyTag})) {
        receive({context, allows_any_source() ? kAnySource : message->envelope.peer, kAnyTag});
      }
    }
    while (cancel_oldest_receive()) continue;
    for (const Operation& message : messages_) node_.wait(*message.request);
    for (const Operation& operation : receives_) check_receive(operation);
    receive_fillers(filler_count - filler_count / 2);
    EXPECT_TRUE(node_.get_engine(0).list_unreceived_messages().empty());
  }

 private:
  int draw(int count) { return static_cast<int>(random_() % count); }
  ContextId draw_context() { return 2 * draw(2); }
  bool allows_any_source() const { return !is_congested_ || sender_count_ == 1; }
  Envelope draw_pattern() {
    return {draw_context(), draw(3) == 0 && allows_any_source() ? kAnySource : 1 + draw(sender_count_),
            draw(3) == 0 ? kAnyTag : draw(3)};
  }

  // Covers slot, ring and block payloads, several fragments, and sizes above the eager limit.
  std::size_t draw_size() {
    constexpr std::array kLimits{1, 17, 200, 200, 9000, 9000, 70'000, 70'000, 300'000};
    return draw(60) == 0 ? kMiB + draw(100'000) : draw(kLimits[draw(kLimits.size())]);
  }

  void run_step() {
    if (draw(100) < send_percent_) return send();
    const int choice = draw(10);
    if (choice < 6) return receive(draw_pattern());
    if (choice == 6) return check_probe(draw_pattern());
    if (choice == 7) return stall_send();
    if (choice == 8 && draw(4) == 0) cancel_oldest_receive();
    if (choice == 9 && is_congested_) cancel_send();
    node_.get_engine(draw(kSenderCount + 1)).poll();
  }

  void send() {
    if (draw(4) == 0) {
      node_.deliver_packets();
      sender_ = 1 + draw(sender_count_);
    }
    constexpr std::array kModes{SendMode::kStandard, SendMode::kOverlapped, SendMode::kSynchronous,
                                SendMode::kBuffered};
    Operation& message = messages_.emplace_back(
        Operation{{draw_context(), sender_, draw(3)}, create_payload(draw_size(), messages_.size())});
    message.request = node_.get_engine(sender_).start_send(
        view_buffer(message.buffer), {message.envelope.context, 0, message.envelope.tag}, kModes[draw(kModes.size())]);
    reference_.add_message(message);
  }

  // Lets a standard send complete from the send buffer.
  void stall_send() {
    if (messages_.empty()) return;
    Request& request = *messages_[draw(messages_.size())].request;
    request.handle_stall(TimePoint(std::chrono::seconds(1)));
    request.handle_stall(TimePoint(std::chrono::seconds(2)));
  }

  void cancel_send() {
    if (messages_.empty()) return;
    const Operation& message = messages_[draw(messages_.size())];
    if (!reference_.is_unexpected(message)) return;
    message.request->cancel();
    node_.deliver_packets();
    if (message.request->get_completion().is_cancelled) reference_.remove_message(message);
  }

  void receive(const Envelope& pattern) {
    Operation& operation = receives_.emplace_back(Operation{pattern});
    reference_.add_receive(operation);
    const bool has_exact_size = operation.partner != nullptr && draw(8) != 0;
    operation.buffer.resize(has_exact_size ? operation.partner->buffer.size() : draw(2) == 0 ? 300'000 : draw_size());
    operation.request = node_.get_engine(0).start_receive(view_buffer(operation.buffer), pattern);
  }

  bool cancel_oldest_receive() {
    node_.deliver_packets();
    Operation* operation = reference_.take_posted_receive();
    if (operation != nullptr) operation->request->cancel();
    return operation != nullptr;
  }

  void check_probe(const Envelope& pattern) {
    node_.deliver_packets();
    std::optional<Completion> found = node_.get_engine(0).test_probe(pattern);
    if (!found && is_congested_) {
      node_.deliver_packets();
      found = node_.get_engine(0).test_probe(pattern);
    }
    const Operation* expected = reference_.probe(pattern);
    ASSERT_EQ(found.has_value(), expected != nullptr);
    if (!found) return;
    EXPECT_EQ(std::tuple(found->source, found->tag, found->byte_count),
              std::tuple(expected->envelope.peer, expected->envelope.tag, std::ssize(expected->buffer)));
  }

  void check_receive(const Operation& operation) {
    node_.wait(*operation.request);
    const Completion& completion = operation.request->get_completion();
    ASSERT_EQ(completion.is_cancelled, operation.partner == nullptr);
    if (completion.is_cancelled) return;
    const Operation& message = *operation.partner;
    const std::int64_t byte_count = std::min(std::ssize(message.buffer), std::ssize(operation.buffer));
    ASSERT_EQ(std::tuple(completion.source, completion.tag, completion.byte_count),
              std::tuple(message.envelope.peer, message.envelope.tag, byte_count));
    EXPECT_EQ(completion.error.has_value(), message.buffer.size() > operation.buffer.size());
    EXPECT_TRUE(std::equal(message.buffer.begin(), message.buffer.begin() + byte_count, operation.buffer.begin()));
  }

  std::mt19937_64 random_;
  const int send_percent_;  // High values exhaust the credit.
  const bool is_congested_;
  const int sender_count_;
  int sender_ = 1;
  LocalNode node_;
  ReferenceMatcher reference_;
  std::deque<Operation> messages_;
  std::deque<Operation> receives_;
};

TEST(Matching, AgreesWithTheReferenceMatcher) {
  for (int seed = 0; seed < 120 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Scenario(seed, /*is_congested=*/false).run();
  }
}

TEST(Matching, AgreesWithTheReferenceMatcherWithoutCredit) {
  for (int seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Scenario(seed, /*is_congested=*/true).run();
  }
}

}  // namespace
}  // namespace libra
