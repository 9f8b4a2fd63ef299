#include "storage/shard_reader.h"

#include <algorithm>
#include <utility>

namespace libra::storage {

ShardReader::ShardReader(std::shared_ptr<const ReadableFile> file, const ShardDigest& digest, std::uint32_t block_size)
    : file_(std::move(file)), digest_(digest), block_size_(block_size), position_{{file_, digest, block_size}} {
  manifest_ = read_shard_manifest(*this);
  files_offset_ = position_.get_offset();
  for (const auto& [name, byte_count] : manifest_.regions) files_offset_ += byte_count;
}

void ShardReader::read_data(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer) {
  position_.advance(byte_count, consumer);
}

void ShardReader::read_file(const FileEntry& entry, const std::function<void(std::uint64_t, ByteView)>& consumer) {
  for (const FileRange& range : entry.list_data_ranges()) {
    std::uint64_t offset = range.offset;
    read_data(range.byte_count, [&](ByteView part) { consumer(std::exchange(offset, offset + part.size()), part); });
  }
}

void ShardReader::seek_to_files() {
  if (position_.get_offset() > files_offset_) position_ = {{file_, digest_, block_size_}};
  read_data(files_offset_ - position_.get_offset(), [](ByteView) {});
}

void ShardReader::read_bytes(std::uint64_t offset, MutableByteView destination) const {
  LIBRA_ASSERT(offset == position_.get_offset());
  auto output = destination.begin();
  position_.advance(destination.size(), [&](ByteView part) { output = std::copy(part.begin(), part.end(), output); });
}

void ShardReader::Position::advance(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer) {
  while (byte_count > 0) {
    if (unread_bytes.empty()) unread_bytes = blocks.read_block();
    LIBRA_ASSERT(!unread_bytes.empty());
    const ByteView part = codec::read_bytes(unread_bytes, std::min<std::uint64_t>(byte_count, unread_bytes.size()));
    consumer(part);
    byte_count -= part.size();
  }
}

}  // namespace libra::storage
