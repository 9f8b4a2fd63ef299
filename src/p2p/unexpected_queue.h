#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "p2p/queue_index.h"

namespace libra {

// The messages that wait for a receive. A message is in one queue of each wildcard class, so any receive finds its
// oldest match at the head of one queue. A class is indexed only from its first use on, which sorts the waiting
// messages once; a program without wildcards pays for one class.
template <typename Message>
class UnexpectedQueue {
 public:
  std::uint32_t append(const MatchKey& key, Message message) {
    const std::uint32_t index = entries_.allocate();
    entries_[index] = {key, kUnlinked, {}, std::move(message)};
    link(index);
    return index;
  }

  // Makes an unlinked message the latest arrival.
  void link(std::uint32_t index) {
    entries_[index].arrival_number = ++arrival_count_;
    visit_used_indices([&](auto& queues) { queues.append(index); });
  }

  // Returns the oldest message that a receive with `key` accepts, or kNoEntry.
  std::uint32_t find_oldest(const MatchKey& key) {
    if (indices_[0].is_empty()) return kNoEntry;
    const int wildcard_class = key.get_wildcard_class();
    if (!is_class_used_[wildcard_class]) build_index(wildcard_class);
    return indices_[wildcard_class].find_head(key);
  }

  // find_oldest and unlink.
  std::uint32_t take_oldest(const MatchKey& key) { return indices_[0].is_empty() ? kNoEntry : take_indexed(key); }

  // Returns the oldest message with exactly `key` that satisfies `predicate`, or kNoEntry. Linear in that queue.
  template <typename Predicate>
  std::uint32_t find_if(const MatchKey& key, const Predicate& predicate) const {
    const std::uint32_t head = indices_[0].find_head(key);
    for (std::uint32_t index = head; index != kNoEntry;) {
      if (predicate(entries_[index].message)) return index;
      index = indices_[0].get_next(index);
      if (index == head) break;
    }
    return kNoEntry;
  }

  // Excludes the message from matching. It stays accessible until `free`.
  void unlink(std::uint32_t index) {
    visit_used_indices([&](auto& queues) { queues.remove(index); });
    entries_[index].arrival_number = kUnlinked;
  }
  void free(std::uint32_t index) { entries_.free(index); }

  const MatchKey& get_key(std::uint32_t index) const { return entries_[index].key; }
  std::uint64_t get_arrival_number(std::uint32_t index) const { return entries_[index].arrival_number; }
  Message& get_message(std::uint32_t index) const { return entries_[index].message; }

  // Unlinked messages come last.
  std::vector<std::uint32_t> list_in_arrival_order() const {
    std::vector<std::uint32_t> indices;
    indices.reserve(entries_.get_size());
    for (std::uint32_t index = 0; index < entries_.get_end_index(); ++index) {
      if (entries_[index].arrival_number != 0) indices.push_back(index);
    }
    std::sort(indices.begin(), indices.end(), [&](std::uint32_t left, std::uint32_t right) {
      return entries_[left].arrival_number < entries_[right].arrival_number;
    });
    return indices;
  }

 private:
  static constexpr std::uint64_t kUnlinked = UINT64_MAX;

  struct Entry {
    MatchKey key;
    std::uint64_t arrival_number;  // 0 if free
    std::array<QueueLinks, kWildcardClassCount> links;
    Message message;

    QueueLinks& get_links(int wildcard_class) { return links[wildcard_class]; }
  };

  template <typename Visitor>
  void visit_used_indices(const Visitor& visitor) {
    for (int wildcard_class = 0; wildcard_class < kWildcardClassCount; ++wildcard_class) {
      if (is_class_used_[wildcard_class]) visitor(indices_[wildcard_class]);
    }
  }

  [[gnu::noinline]] std::uint32_t take_indexed(const MatchKey& key) {
    const int wildcard_class = key.get_wildcard_class();
    if (!is_class_used_[wildcard_class]) build_index(wildcard_class);
    QueueIndex<Entry>& key_queues = indices_[wildcard_class];
    const std::uint32_t index = key_queues.take_head(key);
    if (index == kNoEntry) return kNoEntry;
    visit_used_indices([&](auto& queues) {
      if (&queues != &key_queues) queues.remove(index);
    });
    entries_[index].arrival_number = kUnlinked;
    return index;
  }

  [[gnu::noinline]] void build_index(int wildcard_class) {
    for (const std::uint32_t index : list_in_arrival_order()) {
      if (entries_[index].arrival_number != kUnlinked) indices_[wildcard_class].append(index);
    }
    is_class_used_[wildcard_class] = true;
  }

  IndexPool<Entry> entries_;
  std::array<QueueIndex<Entry>, kWildcardClassCount> indices_{
      {{entries_, 0}, {entries_, 1}, {entries_, 2}, {entries_, 3}}};
  std::array<bool, kWildcardClassCount> is_class_used_{true};
  std::uint64_t arrival_count_ = 0;
};

}  // namespace libra
