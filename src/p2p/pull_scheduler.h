// Decides which deferred messages a receiver fetches from their senders; see DeferredSends.
//
// A pull lends part of a window to one source, and the consumption of that source's messages repays the loan. So the
// window moves to wherever the program receives, whatever the number of senders. There are three kinds of pull:
//
// - Read-ahead takes the oldest messages of the sources in rank order, after the latest one that was needed.
// - A receive or a probe that names a source takes that source's oldest messages.
// - If those do not match, or the window is full, it sends its key. That needs no space, so no safe program stalls.
//   Keys with kAnySource go to all sources, but only once no other pull is open or the receive is overdue.
//
// The same keys go to a source again only after its queue has changed, so a deadlocked rank falls silent.
#pragma once

#include <map>
#include <set>
#include <span>
#include <tuple>

#include "p2p/credits.h"
#include "p2p/overtaking_messages.h"
#include "p2p/posted_queue.h"

namespace libra {

class PullScheduler final : public PacketService {
 public:
  // `match_overtaking()` gives the overtaking messages to the posted receives, and returns whether it matched any.
  PullScheduler(Outbox& outbox, Credits& credits, const PostedQueue& posted, const OvertakingMessages& overtaking,
                std::function<bool()> match_overtaking)
      : outbox_(outbox),
        credits_(credits),
        posted_(posted),
        overtaking_(overtaking),
        match_overtaking_(std::move(match_overtaking)) {}

  // Whether any rank may have deferred messages for this one. It is true while there are overtaking messages.
  bool has_sources() const { return !sources_.empty(); }
  bool has_open_pulls() const { return open_pull_count_ > 0; }
  std::set<const Peer*> list_pulled_sources(std::size_t max_visit_count) const;

  void record_posted_receive() { has_new_demand_ = true; }
  void record_failed_probe(const MatchKey& key);
  void record_unexpected_message(const MatchKey& key);
  // For a peer with a loan. Returns the part of `cost` that exceeds it.
  std::int32_t repay_loan(Peer& peer, std::int32_t cost);

  // Pulls for the pending receives and probes. `is_forced` ends all delays. Returns whether anything progressed.
  bool poll(bool is_forced);

  // Handles kDeferral and kPullAnswer.
  void handle_packet(Peer& peer, Packet& packet) override;

 private:
  struct Source {
    Peer* peer;
    std::int64_t cost;  // this and the next: as last reported
    std::int32_t first_cost;
    int open_pull_count;
    std::uint64_t key_hash;  // of the keys that matched nothing in the present queue, or 0
    std::int64_t pulled_cost;
  };

  struct Demand {
    MatchKey key;
    DemandAge* age;
  };

  void collect_demands(bool is_new_period);
  template <typename Visitor>
  void visit_demanded_sources(const Visitor& visitor);
  std::span<const Demand> find_demands(int rank) const;
  void pull_by_keys(bool is_forced);
  void sweep_sources(std::span<const MatchKey> wildcard_keys, bool is_forced);
  void send_keys(Source& source, std::span<const Demand> demands, std::span<const MatchKey> wildcard_keys,
                 std::int64_t max_budget);
  void read_ahead();
  bool try_pull_in_order(Source& source);
  void send_pull(Source& source, std::int64_t budget, std::span<const MatchKey> keys);
  void handle_repayment(const Peer& peer);
  void set_latest_rank(int rank);
  void add_lent_cost(std::int64_t cost);
  // Only once pulls have emptied a queue, and not beside direct links, whose buffers need that memory.
  bool has_large_window() const { return credits_.is_incast() && emptied_queue_cost_ > 0 && !has_linked_source_; }
  std::int64_t compute_window_size() const;
  std::int64_t compute_read_ahead_size() const;
  std::int64_t compute_share(const Source& source) const;
  std::int64_t compute_demand_budget(const Source& source, std::int64_t reserve_size) const;

  Outbox& outbox_;
  Credits& credits_;
  const PostedQueue& posted_;
  const OvertakingMessages& overtaking_;
  const std::function<bool()> match_overtaking_;
  std::map<int, Source> sources_;  // by rank
  std::set<int> ready_ranks_;      // the sources without a loan or an open pull
  std::map<std::tuple<ContextId, int, int>, DemandAge> probed_keys_;
  std::vector<Demand> demands_;  // during a poll, by source
  std::int64_t lent_cost_ = 0;
  std::int64_t open_pull_count_ = 0;
  std::uint64_t sent_pull_count_ = 0;
  int latest_rank_ = -1;  // that was demanded or has repaid its loan
  int turn_count_ = 0;
  int next_swept_rank_ = 0;
  std::int64_t emptied_queue_cost_ = 0;  // of the latest queue that pulls have emptied
  bool has_linked_source_ = false;
  bool is_reading_whole_queues_ = false;
  bool has_new_demand_ = false;
  TimePoint next_period_time_;
  TimePoint next_poll_time_;
  TimePoint next_sweep_time_;
};

}  // namespace libra
