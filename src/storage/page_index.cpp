#include "storage/page_index.h"

#include <algorithm>
#include <bit>

#include "storage/shard_parts.h"

namespace libra::storage {
namespace {

// An open-addressing table of the first page with each hash.
class PageTable {
 public:
  explicit PageTable(const PageList& pages) : pages_(pages), slots_(std::bit_ceil(2 * pages.size() + 1), kEmpty) {
    for (std::size_t index = pages.size(); index-- > 0;) slots_[find_slot(pages[index].hash)] = index;
  }

  // The result is past the pages if none has `hash`.
  std::size_t find_page(const PageHash& hash) const { return std::min(slots_[find_slot(hash)], pages_.size()); }

 private:
  static constexpr std::size_t kEmpty = SIZE_MAX;

  std::size_t find_slot(const PageHash& hash) const {
    for (std::size_t slot = hash.low;; ++slot) {
      slot &= slots_.size() - 1;
      if (slots_[slot] == kEmpty || pages_[slots_[slot]].hash == hash) return slot;
    }
  }

  const PageList& pages_;
  std::vector<std::size_t> slots_;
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
  const auto is_sampled = [&] { return page_index_ / run_page_count_ % kSamplePeriod == phase; };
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
  if (offset_ == part_ends_[part_index_]) ++part_index_;
}

void locate_pages(PageList& pages, const PageList& previous) {
  const PageTable table(previous);
  const auto are_equal = [&](std::size_t index, std::size_t source_index) {
    return index < pages.size() && source_index < previous.size() && pages[index].hash == previous[source_index].hash &&
           pages[index].byte_count == previous[source_index].byte_count;
  };
  for (std::size_t index = 0, source_index = 0; index < pages.size(); ++index, ++source_index) {
    if (!are_equal(index, source_index)) {
      const std::size_t found_index = table.find_page(pages[index].hash);
      if (!are_equal(index, found_index) || !are_equal(index + 1, found_index + 1)) continue;
      source_index = found_index;
    }
    pages[index] = previous[source_index];
  }
}

}  // namespace libra::storage
