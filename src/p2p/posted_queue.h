#pragma once

#include <array>

#include "p2p/queue_index.h"

namespace libra {

// The receives that wait for a message. An indexed receive is in the queue of its own key, so a message has one
// candidate in each wildcard class; the lowest posting number among those four is the oldest matching receive.
//
// Most messages match one of the first few receives, so new receives are only listed. A search indexes them once it has
// passed kScanLength of them. Indexed receives are thus older than listed ones, and a match is O(1) amortized.
template <typename Receive>
class PostedQueue {
 public:
  // Returns the index that `remove` takes.
  std::uint32_t append(const MatchKey& key, Receive receive) {
    const std::uint32_t index = entries_.allocate();
    Entry& entry = entries_[index] = {key, 0, {last_listed_, kNoEntry}, std::move(receive)};
    get_forward_link(entry.links.previous) = last_listed_ = index;
    return index;
  }

  // Returns the oldest receive that accepts a message with `key`, or kNoEntry.
  std::uint32_t find_oldest(const MatchKey& key) {
    if (const std::uint32_t index = indexed_count_ > 0 ? find_indexed(key) : kNoEntry; index != kNoEntry) return index;
    int passed_count = 0;
    for (std::uint32_t index = first_listed_; index != kNoEntry;) {
      const Entry& entry = entries_[index];
      if (entry.key.accepts(key)) return index;
      index = entry.links.next;
      if (++passed_count % kScanLength == 0) index_listed_before(index);
    }
    return kNoEntry;
  }

  Receive remove(std::uint32_t index) {
    Entry& entry = entries_[index];
    if (entry.posting_number == 0) {
      unlist(entry);
    } else {
      indices_[entry.key.get_wildcard_class()].remove(index);
      --indexed_count_;
    }
    Receive receive = std::move(entry.receive);
    entries_.free(index);
    return receive;
  }

 private:
  static constexpr int kScanLength = 8;

  struct Entry {
    MatchKey key;
    std::uint64_t posting_number;  // 0 while listed
    QueueLinks links;
    Receive receive;

    QueueLinks& get_links(int /*wildcard_class*/) { return links; }
  };

  std::uint32_t& get_forward_link(std::uint32_t index) {
    return index == kNoEntry ? first_listed_ : entries_[index].links.next;
  }

  void unlist(const Entry& entry) {
    get_forward_link(entry.links.previous) = entry.links.next;
    (entry.links.next == kNoEntry ? last_listed_ : entries_[entry.links.next].links.previous) = entry.links.previous;
  }

  [[gnu::noinline]] void index_listed_before(std::uint32_t end) {
    while (first_listed_ != end) {
      const std::uint32_t index = first_listed_;
      Entry& entry = entries_[index];
      unlist(entry);
      entry.posting_number = ++posting_count_;
      indices_[entry.key.get_wildcard_class()].append(index);
      ++indexed_count_;
    }
  }

  std::uint32_t find_indexed(const MatchKey& key) const {
    std::uint32_t oldest = kNoEntry;
    for (int wildcard_class = 0; wildcard_class < kWildcardClassCount; ++wildcard_class) {
      if (indices_[wildcard_class].is_empty()) continue;
      const std::uint32_t head = indices_[wildcard_class].find_head(key.apply_wildcards(wildcard_class));
      if (head == kNoEntry) continue;
      if (oldest == kNoEntry || entries_[head].posting_number < entries_[oldest].posting_number) oldest = head;
    }
    return oldest;
  }

  IndexPool<Entry> entries_;
  std::uint32_t first_listed_ = kNoEntry;
  std::uint32_t last_listed_ = kNoEntry;
  std::uint32_t indexed_count_ = 0;
  std::array<QueueIndex<Entry>, kWildcardClassCount> indices_{
      {{entries_, 0}, {entries_, 1}, {entries_, 2}, {entries_, 3}}};
  std::uint64_t posting_count_ = 0;
};

}  // namespace libra
