#pragma once

#include <array>

#include "p2p/queue_index.h"

namespace libra {

// The receives that wait for a message. A receive is in the queue of its own key, so a message has one candidate in
// each wildcard class; the lowest posting number among those four is the oldest matching receive.
template <typename Receive>
class PostedQueue {
 public:
  // Returns the index that `remove` takes.
  std::uint32_t append(const MatchKey& key, Receive receive) {
    const std::uint32_t index = entries_.allocate();
    entries_[index] = {key, next_posting_number_++, {}, std::move(receive)};
    indices_[key.get_wildcard_class()].append(index);
    return index;
  }

  // Returns the oldest receive that accepts a message with `key`, or kNoEntry.
  std::uint32_t find_oldest(const MatchKey& key) const {
    std::uint32_t oldest = kNoEntry;
    for (int wildcard_class = 0; wildcard_class < kWildcardClassCount; ++wildcard_class) {
      if (indices_[wildcard_class].is_empty()) continue;
      const std::uint32_t head = indices_[wildcard_class].find_head(key.apply_wildcards(wildcard_class));
      if (head == kNoEntry) continue;
      if (oldest == kNoEntry || entries_[head].posting_number < entries_[oldest].posting_number) oldest = head;
    }
    return oldest;
  }

  Receive remove(std::uint32_t index) {
    indices_[entries_[index].key.get_wildcard_class()].remove(index);
    Receive receive = std::move(entries_[index].receive);
    entries_.free(index);
    return receive;
  }

 private:
  struct Entry {
    MatchKey key;
    std::uint64_t posting_number;
    QueueLinks links;
    Receive receive;

    QueueLinks& get_links(int /*wildcard_class*/) { return links; }
  };

  IndexPool<Entry> entries_;
  std::array<QueueIndex<Entry>, kWildcardClassCount> indices_{
      {{entries_, 0}, {entries_, 1}, {entries_, 2}, {entries_, 3}}};
  std::uint64_t next_posting_number_ = 0;
};

}  // namespace libra
