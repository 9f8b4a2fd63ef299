// The unexpected messages that a pull has taken before earlier messages of their source and context.
//
// Each is the oldest outstanding message with its tag, so a receive that names the tag may take it. A receive with
// kAnyTag may not, and while such a receive is the oldest that accepts the message, no later one may take it either.
// Once all earlier messages have arrived, the sender promotes it to an ordinary arrival.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "p2p/queue_index.h"

namespace libra {

class OvertakingMessages {
 public:
  struct Entry {
    MatchKey key;
    std::uint64_t sequence;  // the sender's
    std::uint32_t index;     // of an unlinked entry of the UnexpectedQueue
  };

  bool is_empty() const { return indices_.empty(); }

  void add(const Entry& entry) {
    indices_[{entry.key.context, entry.key.tag, entry.key.source, entry.sequence}] = entry.index;
    tags_[{entry.key.context, entry.key.source, entry.sequence}] = entry.key.tag;
  }
  void remove(const Entry& entry) {
    indices_.erase({entry.key.context, entry.key.tag, entry.key.source, entry.sequence});
    tags_.erase({entry.key.context, entry.key.source, entry.sequence});
  }

  // Returns the oldest message from `min_sequence` on that has the tag of `key`, of one source that `key` accepts.
  std::optional<Entry> find(const MatchKey& key, std::uint64_t min_sequence = 0) const {
    const auto position = indices_.lower_bound({key.context, key.tag, key.source, min_sequence});
    if (position == indices_.end()) return std::nullopt;
    const auto [context, tag, source, sequence] = position->first;
    const Entry entry{{context, source, tag}, sequence, position->second};
    return tag == key.tag && key.accepts(entry.key) ? std::optional(entry) : std::nullopt;
  }

  // Returns the oldest message of a source and context if its sequence number is below `end_sequence`.
  std::optional<Entry> find_before(ContextId context, int source, std::uint64_t end_sequence) const {
    const auto position = tags_.lower_bound({context, source, 0});
    if (position == tags_.end() || position->first >= std::tuple(context, source, end_sequence)) return std::nullopt;
    return find({context, source, position->second});
  }

 private:
  std::map<std::tuple<ContextId, int, int, std::uint64_t>, std::uint32_t>
      indices_;                                                    // by context, tag, source, sequence
  std::map<std::tuple<ContextId, int, std::uint64_t>, int> tags_;  // by context, source, sequence
};

}  // namespace libra
