#pragma once

#include <array>

#include "p2p/queue_index.h"
#include "p2p/request.h"

namespace libra {

// How long a receive or a probe has waited for deferred messages; see PullScheduler.
enum class DemandAge : std::uint8_t { kNew, kWaiting, kOverdue };

// The part of a receive that PostedQueue manages.
class PostedReceive : public Request {
 public:
  explicit PostedReceive(const MatchKey& key) : key_(key) {}

  const MatchKey& get_key() const { return key_; }
  DemandAge& get_demand_age() { return demand_age_; }
  bool needs_stall_reports() const final { return false; }

 private:
  friend class PostedQueue;

  const MatchKey key_;
  PostedReceive* next_ = nullptr;
  PostedReceive** incoming_link_ = nullptr;  // null unless listed
  std::uint32_t entry_index_ = kNoEntry;     // while indexed
  DemandAge demand_age_ = DemandAge::kNew;
};

// The receives that wait for a message. An indexed receive is in the queue of its own key, so a message has one
// candidate in each wildcard class; the lowest posting number among those four is the oldest matching receive.
//
// Most messages match one of the first few receives, so new receives are only listed. A search indexes them once it has
// passed kScanLength of them. Indexed receives are thus older than listed ones, and a match is O(1) amortized.
class PostedQueue {
 public:
  PostedQueue() = default;
  PostedQueue(const PostedQueue&) = delete;
  PostedQueue& operator=(const PostedQueue&) = delete;
  ~PostedQueue();

  // The queue holds a reference until `remove`.
  void append(PostedReceive& receive) {
    receive.add_reference();
    receive.incoming_link_ = last_link_;
    *last_link_ = &receive;
    last_link_ = &receive.next_;
  }

  // Returns the oldest receive that accepts a message with `key`, or null.
  PostedReceive* find_oldest(const MatchKey& key) {
    if (PostedReceive* receive = indexed_count_ > 0 ? find_indexed(key) : nullptr) return receive;
    int passed_count = 0;
    for (PostedReceive* receive = first_listed_; receive != nullptr;) {
      if (receive->key_.accepts(key)) return receive;
      receive = receive->next_;
      if (++passed_count % kScanLength == 0) index_listed_before(receive);
    }
    return nullptr;
  }

  // Releases the reference of the queue.
  void remove(PostedReceive& receive) {
    receive.incoming_link_ != nullptr ? unlist(receive) : remove_indexed(receive);
    receive.remove_reference();
  }

  template <typename Visitor>
  void visit_receives(const Visitor& visitor) const {
    for (std::uint32_t index = 0; index < entries_.get_end_index(); ++index) {
      if (entries_[index].receive != nullptr) visitor(*entries_[index].receive);
    }
    for (PostedReceive* receive = first_listed_; receive != nullptr; receive = receive->next_) {
      visitor(*receive);
    }
  }

 private:
  static constexpr int kScanLength = 8;

  struct Entry {
    MatchKey key;
    std::uint64_t posting_number;
    QueueLinks links;
    PostedReceive* receive;  // null if the entry is free

    QueueLinks& get_links(int /*wildcard_class*/) { return links; }
  };

  void unlist(PostedReceive& receive) {
    PostedReceive** const link = std::exchange(receive.incoming_link_, nullptr);
    *link = receive.next_;
    (receive.next_ != nullptr ? receive.next_->incoming_link_ : last_link_) = link;
  }

  void index_listed_before(const PostedReceive* end);
  PostedReceive* find_indexed(MatchKey key) const;
  void remove_indexed(const PostedReceive& receive);

  PostedReceive* first_listed_ = nullptr;
  PostedReceive** last_link_ = &first_listed_;
  std::uint32_t indexed_count_ = 0;
  IndexPool<Entry> entries_;
  std::array<QueueIndex<Entry>, kWildcardClassCount> indices_{
      {{entries_, 0}, {entries_, 1}, {entries_, 2}, {entries_, 3}}};
  std::uint64_t posting_count_ = 0;
};

}  // namespace libra
