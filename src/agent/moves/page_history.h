// What the earlier passes of a move have seen of one process image. Pages are found by their contents, since one that
// becomes nonzero shifts all later ones in the image.
#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/checksum.h"

namespace libra {

class PageHistory {
 public:
  static constexpr std::size_t kPageSize = 4 * kKiB;

  void add_scanned_page(ByteView page) { scanned_checksums_.insert(compute_checksum(page)); }

  // Returns whether the page at `offset` is sent ahead. Call it for the pages in order.
  bool select_ahead_page(std::uint64_t offset, ByteView page) {
    const std::uint64_t checksum = compute_checksum(page);
    const bool is_stable = page.size() == kPageSize && scanned_checksums_.contains(checksum);
    sent_checksums_.push_back(is_stable ? std::optional(checksum) : std::nullopt);
    if (is_stable) sent_offsets_.emplace(checksum, offset);
    return is_stable;
  }

  // Returns the offset at which these contents were sent ahead. Of several, `preferred_offset` keeps a run together.
  std::optional<std::uint64_t> find_sent_page(ByteView page, std::uint64_t preferred_offset) const {
    if (sent_offsets_.empty() || page.size() != kPageSize) return std::nullopt;
    const std::uint64_t checksum = compute_checksum(page);
    const std::size_t index = preferred_offset / kPageSize;
    if (index < sent_checksums_.size() && sent_checksums_[index] == checksum) return preferred_offset;
    const auto entry = sent_offsets_.find(checksum);
    return entry == sent_offsets_.end() ? std::nullopt : std::optional(entry->second);
  }

  void forget_sent_pages() {
    sent_checksums_.clear();
    sent_offsets_.clear();
  }

 private:
  std::unordered_set<std::uint64_t> scanned_checksums_;
  std::vector<std::optional<std::uint64_t>> sent_checksums_;       // by page index
  std::unordered_map<std::uint64_t, std::uint64_t> sent_offsets_;  // by checksum
};

}  // namespace libra
