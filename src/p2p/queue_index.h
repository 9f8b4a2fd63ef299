#pragma once

#include <tsl/robin_set.h>

#include <cstdint>

#include "base/index_pool.h"
#include "p2p/envelope.h"
#include "p2p/table_growth_policy.h"

namespace libra {

inline constexpr std::uint32_t kNoEntry = UINT32_MAX;

// A wildcard class is a set of these bits.
inline constexpr int kSourceWildcard = 1;
inline constexpr int kTagWildcard = 2;
inline constexpr int kWildcardClassCount = 4;

struct MatchKey {
  ContextId context;
  int source;
  int tag;

  bool operator==(const MatchKey& other) const = default;
  bool accepts(const MatchKey& message) const {
    return (source == message.source || source == kAnySource) && (tag == message.tag || tag == kAnyTag) &&
           context == message.context;
  }
  int get_wildcard_class() const {
    return (source == kAnySource ? kSourceWildcard : 0) | (tag == kAnyTag ? kTagWildcard : 0);
  }
  MatchKey apply_wildcards(int wildcard_class) const {
    return {context, (wildcard_class & kSourceWildcard) != 0 ? kAnySource : source,
            (wildcard_class & kTagWildcard) != 0 ? kAnyTag : tag};
  }
};

struct QueueLinks {
  std::uint32_t previous;
  std::uint32_t next;
};

// FIFO queues of pool entries, one for each key of one wildcard class. Every operation is O(1) expected.
// A queue is a circular list through the entries, and the hash table holds only the index of its head, so a distinct
// key costs one 8-byte bucket. Entry has a member `key` and a method `get_links(wildcard_class)`.
template <typename Entry>
class QueueIndex {
 public:
  QueueIndex(const IndexPool<Entry>& entries, int wildcard_class)
      : traits_{&entries, wildcard_class}, heads_(0, traits_, traits_) {}

  bool is_empty() const { return heads_.empty(); }

  // Returns the oldest entry in the queue of `key`, which already has this class's wildcards, or kNoEntry.
  std::uint32_t find_head(const MatchKey& key) const {
    const auto position = heads_.find(key);
    return position == heads_.end() ? kNoEntry : position->index;
  }

  std::uint32_t get_next(std::uint32_t index) const { return get_links(index).next; }

  void append(std::uint32_t index) {
    if (heads_.size() == kDenseKeyCount) [[unlikely]] {
      heads_.max_load_factor(kDenseLoadFactor);
    }
    const std::uint32_t head = heads_.insert(Head{index}).first->index;
    const std::uint32_t tail = head == index ? index : get_links(head).previous;
    get_links(index) = {tail, head};
    get_links(tail).next = index;
    get_links(head).previous = index;
  }

  void remove(std::uint32_t index) { unlink(heads_.find(Head{index}), index); }

  // find_head and remove with one lookup.
  std::uint32_t take_head(const MatchKey& key) {
    const auto position = heads_.find(key);
    if (position == heads_.end()) return kNoEntry;
    const std::uint32_t index = position->index;
    unlink(position, index);
    return index;
  }

 private:
  struct Head {
    mutable std::uint32_t index;  // It changes only among entries with equal keys.
  };

  // The hash and equality functions of the table.
  struct KeyTraits {
    using is_transparent = void;

    const MatchKey& get_key(const MatchKey& key) const { return key; }
    MatchKey get_key(Head head) const { return (*entries)[head.index].key.apply_wildcards(wildcard_class); }

    template <typename Value>
    std::size_t operator()(const Value& value) const {
      const MatchKey key = get_key(value);
      const std::uint64_t word =
          std::uint64_t{static_cast<std::uint32_t>(key.source)} << 32 | static_cast<std::uint32_t>(key.tag);
      const auto product = static_cast<__uint128_t>(word + key.context * 0xd6e8feb86659fd93) * 0x9e3779b97f4a7c15;
      return static_cast<std::size_t>(product >> 64 ^ product);
    }
    template <typename Left, typename Right>
    bool operator()(const Left& left, const Right& right) const {
      return get_key(left) == get_key(right);
    }

    const IndexPool<Entry>* entries;
    int wildcard_class;
  };

  QueueLinks& get_links(std::uint32_t index) const {
    return (*traits_.entries)[index].get_links(traits_.wildcard_class);
  }

  // `position` is that of the entry's queue in the table.
  template <typename Iterator>
  void unlink(Iterator position, std::uint32_t index) {
    const QueueLinks links = get_links(index);
    if (links.next == index) {
      heads_.erase(Head{index});
      return;
    }
    get_links(links.previous).next = links.next;
    get_links(links.next).previous = links.previous;
    if (position->index == index) position->index = links.next;
  }

  // The table derives from both function types, so they must differ.
  struct KeyHash : KeyTraits {
    KeyHash(const KeyTraits& traits) : KeyTraits(traits) {}
  };
  struct KeyEqual : KeyTraits {
    KeyEqual(const KeyTraits& traits) : KeyTraits(traits) {}
  };

  KeyTraits traits_;
  tsl::robin_set<Head, KeyHash, KeyEqual, std::allocator<Head>, false, TableGrowthPolicy> heads_;
};

}  // namespace libra
