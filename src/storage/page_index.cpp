#include "storage/page_index.h"

#include <algorithm>
#include <bit>

#include "storage/shard_parts.h"

namespace libra::storage {
namespace {

// An open-addressing table of the pairs of consecutive pages. Of equal pairs it has the one that starts the longest run
// of equal pages, so that a large area of zeros is found as a whole, and in the layer that has it.
class PairTable {
 public:
  explicit PairTable(const PageList& pages) : pages_(pages), slots_(std::bit_ceil(2 * pages.size() + 1)) {
    std::uint32_t run_length = 1;
    for (std::size_t next_index = pages.size(); next_index-- > 1;) {
      const auto index = static_cast<std::uint32_t>(next_index - 1);
      run_length = pages[index].hash == pages[next_index].hash ? run_length + 1 : 1;
      Slot& slot = slots_[find_slot(pages[index].hash, pages[next_index].hash)];
      if (run_length >= slot.run_length) slot = {index, run_length};
    }
  }

  // Returns the index of the pair's first page, or one past the pages if there is no such pair.
  std::size_t find_pair(const PageHash& first, const PageHash& second) const {
    const Slot& slot = slots_[find_slot(first, second)];
    return slot.run_length == 0 ? pages_.size() : slot.page_index;
  }

 private:
  struct Slot {
    std::uint32_t page_index = 0;
    std::uint32_t run_length = 0;  // 0 if the slot is empty
  };

  std::size_t find_slot(const PageHash& first, const PageHash& second) const {
    for (std::size_t index = first.low ^ second.high;; ++index) {
      const Slot& slot = slots_[index &= slots_.size() - 1];
      if (slot.run_length == 0 || (pages_[slot.page_index].hash == first && pages_[slot.page_index + 1].hash == second))
        return index;
    }
  }

  const PageList& pages_;
  std::vector<Slot> slots_;
};

}  // namespace

PageHasher::PageHasher(FilePart shard, std::uint32_t block_size, std::uint32_t page_size,
                       std::optional<int> sample_phase)
    : shard_(std::move(shard)),
      page_size_(page_size),
      run_page_count_(std::max<std::uint64_t>(block_size / page_size / 2, 2)),
      sample_phase_(sample_phase),
      reader_(shard_.file, shard_.byte_count, block_size),
      part_ends_(list_part_ends(shard_)) {
  LIBRA_ASSERT(shard_.offset == 0);
  if (!sample_phase) pages_.reserve(shard_.byte_count / page_size + part_ends_.size());
}

void PageHasher::hash_next_block() {
  sample_phase_ ? hash_next_sample_run(*sample_phase_ % kSamplePeriod) : hash_block(reader_.read_block());
}

std::uint32_t PageHasher::get_page_size() const {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(page_size_, part_ends_[part_index_] - offset_));
}

void PageHasher::hash_block(ByteView block) {
  while (!block.empty()) {
    const std::size_t page_size = get_page_size();
    const ByteView bytes = codec::read_bytes(block, std::min(block.size(), page_size - partial_page_.size()));
    if (bytes.size() == page_size) {
      add_page(bytes);
      continue;
    }
    codec::write_bytes(partial_page_, bytes);
    if (partial_page_.size() < page_size) return;
    add_page(partial_page_);
    partial_page_.clear();
  }
}

void PageHasher::hash_next_sample_run(std::uint64_t phase) {
  const auto is_sampled = [&] { return (part_index_ + page_index_ / run_page_count_) % kSamplePeriod == phase; };
  while (!is_at_end() && !is_sampled()) skip_page();
  while (!is_at_end() && is_sampled()) {
    partial_page_.resize(get_page_size());
    shard_.file->read_bytes(offset_, partial_page_);
    add_page(partial_page_);
  }
}

void PageHasher::add_page(ByteView bytes) {
  pages_.push_back({compute_page_hash(bytes.data(), bytes.size()), static_cast<std::uint32_t>(bytes.size())});
  skip_page();
}

void PageHasher::skip_page() {
  offset_ += get_page_size();
  ++page_index_;
  if (offset_ < part_ends_[part_index_]) return;
  ++part_index_;
  page_index_ = 0;
}

void locate_pages(PageList& pages, const PageList& previous) {
  const PairTable table(previous);
  const auto are_equal = [&](std::size_t index, std::size_t source_index) {
    return index < pages.size() && source_index < previous.size() && pages[index].hash == previous[source_index].hash &&
           pages[index].byte_count == previous[source_index].byte_count;
  };
  for (std::size_t index = 0, source_index = 0; index < pages.size(); ++index, ++source_index) {
    if (!are_equal(index, source_index)) {
      if (index + 1 == pages.size()) break;
      const std::size_t found_index = table.find_pair(pages[index].hash, pages[index + 1].hash);
      if (!are_equal(index, found_index) || !are_equal(index + 1, found_index + 1)) continue;
      source_index = found_index;
    }
    pages[index] = previous[source_index];
  }
}

}  // namespace libra::storage
