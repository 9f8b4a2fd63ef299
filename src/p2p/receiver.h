// The receiving half of the message protocols: matching, reassembly of eager messages, and clearances.
//
// Envelopes from one source are matched in arrival order, whatever their protocol. The data of a rendezvous from
// another node may wait in this node's agent, so ClearanceWindow limits the clearances.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "base/recycled.h"
#include "datatype/typed_buffer.h"
#include "p2p/cache_pressure.h"
#include "p2p/clearance_window.h"
#include "p2p/credits.h"
#include "p2p/payload_store.h"
#include "p2p/posted_queue.h"
#include "p2p/pull_scheduler.h"
#include "p2p/request.h"
#include "p2p/unexpected_queue.h"

namespace libra {

class Sender;

class Receiver {
 public:
  Receiver(const NodeSegment& segment, Port& port, PeerTable& peers, Outbox& outbox, Credits& credits,
           const Sender& sender, const CachePressure& cache_pressure, RankMeter& meter);
  ~Receiver();

  Ref<Request> start_receive(const TypedBuffer& buffer, const Envelope& envelope);
  std::optional<Completion> probe(const Envelope& envelope);
  MatchedMessage take_message(const Envelope& envelope);
  Ref<Request> start_matched_receive(const TypedBuffer& buffer, const MatchedMessage& message);
  // Handles kEager, kEagerData, kRendezvous, kData, kCancel, kOvertaking and kPromotion.
  void handle_packet(Peer& peer, Packet& packet) {
    if (packet.header.kind == PacketKind::kEager) return handle_envelope(peer, packet);
    handle_other_packet(peer, packet);
  }

  PullScheduler& get_pull_scheduler() { return pulls_; }

  // Whether a matched receive waits for space in the ClearanceWindow.
  bool has_uncleared_receives() const {
    return !uncleared_receives_.empty() || !throttled_receives_.empty() || share_limited_count_ > 0;
  }
  void handle_clearance_stall(TimePoint now, bool is_forced);

  // Whether a matched receive still lacks data.
  bool has_active_receives() const { return active_receives_.get_size() > 0; }
  bool awaits_senders() const { return has_active_receives() || pulls_.has_open_pulls(); }
  // The senders of the first pulled and incomplete messages, without those whose agent has probably got the data.
  std::set<const Peer*> list_awaited_senders(std::size_t max_visit_count) const;
  std::vector<UnreceivedMessage> list_unreceived_messages() const;
  // Counts of the program's messages; a cancelled one is in neither.
  std::int64_t get_arrived_user_message_count() const { return arrived_user_message_count_; }
  // The ranks from which a matched receive still expects data.
  std::set<int> list_active_sources() const;
  // Counts the fragments that reached a receive after its envelope.
  std::int64_t get_delivered_fragment_count() const { return delivered_fragment_count_; }
  std::int64_t get_received_user_message_count() const { return received_user_message_count_; }
  LaterMessages increment_save_count();

 private:
  class Receive;

  struct RemoteSource {
    std::int64_t cleared_byte_count = 0;  // and not yet arrived
    // They wait until this source's data arrives, because it has used up its share of the overflow.
    std::list<Receive*> share_limited_receives;
  };

  struct Message {
    std::int64_t byte_count;
    std::uint32_t signature;
    std::uint16_t save_count;
    bool is_eager;
    union {
      PayloadStore::Fragment* last_fragment;
      std::byte inline_payload[kMaxSlotPayloadSize];
      std::uint32_t slot_index;
    };

    bool has_inline_payload() const { return is_eager && byte_count <= std::ssize(inline_payload); }
    std::int64_t get_memory_size() const { return kEnvelopeCost + (is_eager ? byte_count : 0); }
  };

  static Message read_message(const Packet& packet);
  void handle_envelope(Peer& peer, Packet& packet);
  void handle_other_packet(Peer& peer, Packet& packet);
  void store_unexpected(Peer& peer, Packet& packet);
  void store_overtaking(Peer& peer, Packet& packet);
  void handle_promotion(const Peer& peer, const OrderFields& order);
  bool match_overtaking_messages();
  std::optional<Completion> probe_overtaking(const MatchKey& key);
  // Matches a message that is no longer overtaking, or links it into the unexpected queue.
  void admit_message(const OvertakingMessages::Entry& entry);
  void record_consumption(Peer& peer, std::int32_t cost) {
    peer.unconsumed_cost -= cost;
    credits_.refund(peer, peer.lent_cost > 0 ? pulls_.repay_loan(peer, cost) : cost);
  }
  void handle_eager_data(Peer& peer, Packet& packet);
  void handle_data(const Packet& packet);
  void handle_cancel(Peer& peer, const Packet& packet);
  void confirm_cancellation(Peer& peer, ContextId context, std::uint32_t slot_index);
  // `index` is that of an unlinked unexpected message.
  void discard_cancelled_message(std::uint32_t index);
  // Must precede a match or a probe. Returns false if the sender has withdrawn the message; see TransferSlot.
  bool try_reserve_message(int source, const Message& message) {
    return message.is_eager || try_reserve_slot(source, message.slot_index);
  }
  bool try_reserve_unexpected(std::uint32_t index) {
    return try_reserve_message(unexpected_.get_key(index).source, unexpected_.get_message(index));
  }
  bool try_reserve_slot(int source, std::uint32_t slot_index);
  void receive_unexpected(Receive& receive, std::uint32_t index);
  void accept_envelope(Receive& receive, Peer& peer, const MatchKey& key, const Message& message);
  bool is_after_next_save(std::uint16_t save_count) const {
    return static_cast<std::int16_t>(save_count - save_count_) > 0;
  }
  void continue_eager(Receive& receive);
  void start_transfer(Receive& receive, std::uint32_t slot_index);
  bool try_read_payload(Receive& receive);
  bool must_wait_for_window(const Receive& receive) const;
  void send_clearances(Receive& receive);
  void resume_throttled_receives();
  void resume_uncleared_receives();
  void resume_share_limited_receives(RemoteSource& source);
  void activate(Receive& receive);
  void complete(Receive& receive);
  Completion describe_message(std::uint32_t index) const;

  const NodeSegment& segment_;
  const CachePressure& cache_pressure_;
  PeerTable& peers_;
  Outbox& outbox_;
  Credits& credits_;
  const Sender& sender_;
  RankMeter& meter_;
  PayloadStore payloads_;
  PostedQueue posted_;
  UnexpectedQueue<Message> unexpected_;
  OvertakingMessages overtaking_;
  std::map<int, std::uint64_t> next_overtaking_sequences_;  // by source, between kOvertaking and its envelope
  PullScheduler pulls_{outbox_, credits_, posted_, overtaking_, [this] { return match_overtaking_messages(); }};
  IndexPool<Ref<Receive>> active_receives_;
  ClearanceWindow clearance_window_;
  std::deque<Receive*> uncleared_receives_;     // active, and without an outstanding clearance
  std::deque<Receive*> throttled_receives_;     // the same, until the window has space or a timeout
  std::int64_t throttled_byte_count_ = 0;       // cleared for throttled receives, and not yet arrived
  std::map<int, RemoteSource> remote_sources_;  // by rank
  std::size_t share_limited_count_ = 0;
  std::uint16_t save_count_ = 0;
  LaterMessages later_messages_;
  std::int64_t arrived_user_message_count_ = 0;
  std::int64_t received_user_message_count_ = 0;
  std::int64_t delivered_fragment_count_ = 0;
};

}  // namespace libra
