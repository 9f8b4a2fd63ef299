// Finds the pages of a shard that the same rank's previous shard has too, by their contents and at any position.
// Memory: 32 bytes per page.
#pragma once

#include "storage/block_reader.h"
#include "storage/composite_file.h"
#include "storage/page_hash.h"

namespace libra::storage {

struct Page {
  static constexpr int kNoLayer = -1;

  PageHash hash{};
  std::uint32_t byte_count = 0;
  // The file that holds these bytes, and their offset in it.
  int layer = kNoLayer;
  std::uint64_t offset = 0;
};

using PageList = std::vector<Page>;  // in the order of the shard

// Cuts a shard into pages and hashes them, about one block at a time.
class PageHasher {
 public:
  // A sample has one run of pages in kSamplePeriod.
  static constexpr std::uint64_t kSamplePeriod = 32;

  // With a `sample_phase`, it reads only the runs whose index has that remainder.
  PageHasher(FilePart shard, std::uint32_t block_size, std::uint32_t page_size, std::optional<int> sample_phase);

  bool is_at_end() const { return offset_ == shard_.byte_count; }
  // Throws Error.
  void hash_next_block();
  PageList take_pages() { return std::move(pages_); }
  // Not of a sample.
  const ShardDigest& get_digest() const { return reader_.get_digest(); }

 private:
  std::uint32_t get_page_size() const;
  void hash_block(ByteView block);
  void hash_next_sample_run(std::uint64_t phase);
  void add_page(ByteView bytes);
  void skip_page();

  FilePart shard_;
  std::uint32_t page_size_;
  std::uint64_t run_page_count_;
  std::optional<int> sample_phase_;
  BlockReader reader_;
  std::vector<std::uint64_t> part_ends_;
  // Of the next page.
  std::size_t part_index_ = 0;
  std::uint64_t page_index_ = 0;  // in its part, so that a sample has the same pages of a part that has moved
  std::uint64_t offset_ = 0;
  Bytes partial_page_;
  PageList pages_;
};

// Gives each of `pages` the location of an equal page of `previous`, if it finds one. It prefers the one that continues
// the last match, and leaves that for runs of two pages only, so that a restore reads few and long extents.
void locate_pages(PageList& pages, const PageList& previous);

}  // namespace libra::storage
