// The program's messages that wait at their sender, envelope and payload, because it lacks credit.
//
// While a destination has deferred messages, each later message of the program joins them. They leave in order when
// credit returns or the receiver pulls them; see PullScheduler. A pull with keys takes the oldest messages that match
// those keys, wherever they are in the queue. The packets:
//
//   kDeferral     the queue has gained a message since the previous pull.
//   kPull         from the receiver: a budget, and any number of keys. Each key gets a match, if there is one.
//   kPullAnswer   follows the messages of a pull, and returns the unused budget.
//   kOvertaking   the next message has left before an earlier one of its context; see OvertakingMessages.
//   kPromotion    all messages of a context below a sequence number have left.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "p2p/credits.h"
#include "p2p/request.h"
#include "p2p/send_buffer.h"
#include "p2p/unexpected_queue.h"

namespace libra {

struct DeferredMessage {
  Ref<Request> send;  // null once the payload is staged
  StagedRange staged;
  std::int64_t byte_count;
  std::uint32_t signature;
  std::uint16_t save_count;
  bool needs_rendezvous;
};

class DeferredSends final : public PacketService {
 public:
  // Submits the packets of a message to the outbox. Its cost is paid.
  using Writer =
      std::function<void(Peer& peer, const MatchKey& key, const DeferredMessage& message, Protocol protocol)>;

  DeferredSends(Outbox& outbox, Writer submit_message) : outbox_(outbox), submit_message_(std::move(submit_message)) {}

  // For a job of the outbox. Returns the message's index, or nothing if the job has to run again.
  std::optional<std::uint32_t> try_append(Peer& peer, const PacketHeader& header, Ref<Request> send,
                                          bool needs_rendezvous);
  DeferredMessage& get_message(std::uint32_t index) const { return entries_.get_message(index).message; }
  void cancel(Peer& peer, std::uint32_t index);

  // Submits as many of the peer's messages as its credit allows.
  void release(Peer& peer);
  // Submits all envelopes, whatever the credit.
  void release_all();

  // Whether the peer's queue is so long that a further send should wait for the receiver instead of being staged.
  // That ends with record_stall, until the receiver takes the oldest message.
  bool should_throttle(const Peer& peer) const;
  void record_stall(const Peer& peer) { queues_.at(peer.rank).is_stalled = true; }

  // Handles kPull.
  void handle_packet(Peer& peer, Packet& packet) override;
  bool has_pending_output() const override { return !queues_.empty(); }

 private:
  struct Entry {
    DeferredMessage message;
    QueueLinks links;  // in the destination's queue, which is not circular
  };

  struct Queue {
    Peer* peer;
    std::uint32_t first_index = kNoEntry;
    std::uint32_t last_index = kNoEntry;
    std::int64_t cost = 0;  // the sum of Credits::compute_deferred_cost
    bool is_stalled = false;
    // The highest sequence number that has overtaken and is not yet promoted.
    std::map<ContextId, std::uint64_t> overtaking_sequences;
  };

  template <typename Function>
  void update_queue(Peer& peer, const Function& function);
  std::int32_t compute_cost(const Queue& queue, std::uint32_t index) const;
  Protocol select_protocol(const Queue& queue, std::uint32_t index, std::int64_t budget) const;
  // These return the cost of what they have submitted.
  std::int64_t submit_in_order(Queue& queue, std::int64_t budget);
  std::int64_t submit_matches(Queue& queue, std::vector<MatchKey> keys, std::int64_t budget);
  std::int32_t submit_match(Queue& queue, std::uint32_t index, Protocol protocol);
  std::int32_t submit_message(Queue& queue, std::uint32_t index, Protocol protocol);
  void remove(Queue& queue, std::uint32_t index);
  void promote_overtaking_messages(Queue& queue, ContextId context);
  DeferralFields describe_queue(const Peer& peer) const;

  Outbox& outbox_;
  const Writer submit_message_;
  UnexpectedQueue<Entry> entries_;  // MatchKey::source is the destination
  std::map<int, Queue> queues_;     // by destination; none is empty
};

}  // namespace libra
