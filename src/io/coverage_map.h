#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "datatype/datatype.h"
#include "io/io_buffer.h"

namespace libra::io {

// The bytes of a window that ranks have written, with one bit each. Ranks may leave holes and overlap in one call, so
// a count of bytes would not tell.
class CoverageMap {
 public:
  explicit CoverageMap(std::int64_t window_size)
      : word_count_(window_size / kWordBits + 1),
        storage_(word_count_ * sizeof(std::uint64_t)),
        words_(reinterpret_cast<std::uint64_t*>(storage_.get_data())) {
    clear();
  }

  void clear() { std::fill_n(words_, word_count_, 0); }

  // `size` is not zero.
  void add_range(std::uint64_t offset, std::uint64_t size) {
    const std::uint64_t last = offset + size - 1;
    const std::uint64_t head_mask = kAllBits << (offset % kWordBits);
    const std::uint64_t tail_mask = kAllBits >> (kWordBits - 1 - last % kWordBits);
    std::uint64_t* const head = words_ + offset / kWordBits;
    std::uint64_t* const tail = words_ + last / kWordBits;
    if (head == tail) {
      *head |= head_mask & tail_mask;
      return;
    }
    *head |= head_mask;
    std::fill(head + 1, tail, kAllBits);
    *tail |= tail_mask;
  }

  // Calls visit(ByteRange) for each maximal covered range, in ascending order.
  template <typename Visitor>
  void visit_ranges(const Visitor& visit) const {
    for (std::int64_t begin = find_bit(0, 0); begin < word_count_ * kWordBits;) {
      const std::int64_t end = find_bit(begin, kAllBits);
      visit(ByteRange{begin, end - begin});
      begin = find_bit(end, 0);
    }
  }

 private:
  static constexpr std::int64_t kWordBits = 64;
  static constexpr std::uint64_t kAllBits = UINT64_MAX;

  // Returns the first bit from `offset` on that differs from `skipped_word`. The last bit is never set.
  std::int64_t find_bit(std::int64_t offset, std::uint64_t skipped_word) const {
    std::int64_t index = offset / kWordBits;
    std::uint64_t word = (words_[index] ^ skipped_word) & (kAllBits << (offset % kWordBits));
    while (word == 0) {
      if (++index == word_count_) return word_count_ * kWordBits;
      word = words_[index] ^ skipped_word;
    }
    return index * kWordBits + std::countr_zero(word);
  }

  std::int64_t word_count_;
  IoBuffer storage_;
  std::uint64_t* words_;
};

}  // namespace libra::io
