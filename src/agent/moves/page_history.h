// What the earlier passes of a move have seen of one file. Pages are found by their contents, since one that becomes
// nonzero shifts all later ones in a process image.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/checksum.h"

namespace libra {

// Several threads may process different pages of one pass.
class PageHistory {
 public:
  static constexpr std::size_t kPageSize = 4 * kKiB;

  // Both surround the scan and the pass that sends ahead.
  void start_pass(std::uint64_t byte_count) { checksums_.assign(byte_count / kPageSize + 1, kNoChecksum); }
  void end_pass() {
    index_.clear();
    for (std::size_t page = 0; page < checksums_.size(); ++page) {
      if (checksums_[page] != kNoChecksum) index_.emplace_back(checksums_[page], page * kPageSize);
    }
    std::ranges::sort(index_);
    previous_checksums_ = std::move(checksums_);
  }

  void add_page(std::uint64_t offset, ByteView page) { checksums_[offset / kPageSize] = compute_checksum(page); }

  // Returns the offset at which the previous pass has added these contents. Of several, `preferred_offset` keeps a run
  // together.
  std::optional<std::uint64_t> find_page(ByteView page, std::uint64_t preferred_offset) const {
    if (index_.empty() || page.size() != kPageSize) return std::nullopt;
    const std::uint64_t checksum = compute_checksum(page);
    const std::size_t position = preferred_offset / kPageSize;
    if (checksum != kNoChecksum && position < previous_checksums_.size() && previous_checksums_[position] == checksum)
      return preferred_offset;
    const auto entry = std::ranges::lower_bound(index_, checksum, {}, &Entry::first);
    return entry == index_.end() || entry->first != checksum ? std::nullopt : std::optional(entry->second);
  }

 private:
  using Entry = std::pair<std::uint64_t, std::uint64_t>;  // a checksum and its offset

  static constexpr std::uint64_t kNoChecksum = 0;

  std::vector<std::uint64_t> checksums_;           // by page index
  std::vector<std::uint64_t> previous_checksums_;  // likewise
  std::vector<Entry> index_;                       // of the previous pass, sorted
};

}  // namespace libra
