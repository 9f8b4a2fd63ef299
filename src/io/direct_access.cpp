#include "io/direct_access.h"

#include <algorithm>
#include <memory>

namespace libra::io {
namespace {

// It stays in the level 2 cache between the two copies.
constexpr std::int64_t kChunkSize = 512 * kKiB;
// A system call takes about as long as the kernel needs to copy this much.
constexpr std::int64_t kMaxSievedGapSize = 4 * kKiB;
constexpr std::size_t kMaxSievedRangeCount = 4096;
// Bounds the span of one mapping.
constexpr std::int64_t kMaxStoredRangeCount = 16384;

// Calls visit(ByteRange) for the ranges of the file, in stream order and with adjacent ones merged.
template <typename Visitor>
void visit_file_ranges(const FileView& view, StreamRange range, Visitor visit) {
  struct {
    Visitor& visit;
    ByteRange pending;
  } state{visit, {}};
  view.visit_runs(range, [&state](const BlockRun& run) {
    for (std::int64_t index = 0; index < run.count; ++index) {
      const std::int64_t offset = run.get_offset(index);
      if (offset != state.pending.offset + state.pending.size) {
        if (state.pending.size > 0) state.visit(state.pending);
        state.pending = {offset, 0};
      }
      state.pending.size += run.size;
    }
  });
  if (state.pending.size > 0) visit(state.pending);
}

void write_ranges(const SystemFile& file, const FileView& view, std::int64_t position, ByteView data) {
  visit_file_ranges(view, {position, std::ssize(data)}, [&](ByteRange range) {
    file.write(range.offset, data.first(range.size));
    data = data.subspan(range.size);
  });
}

bool try_store_ranges(const SystemFile& file, const FileView& view, std::int64_t position, ByteView data) {
  const StreamRange range{position, std::ssize(data)};
  const ByteRange hull = view.find_hull(range);
  if (hull.size == range.size || !file.should_store(view.count_blocks(range), hull.size)) return false;
  return file.try_store(hull, data.back(), [&](std::byte* base) {
    const std::byte* input = data.data();
    view.visit_runs(range, [&](const BlockRun& run) { input = unpack_run(run, base, input); });
  });
}

void write_stream(const SystemFile& file, const FileView& view, std::int64_t position, ByteView data) {
  const std::int64_t chunk_size = std::min(view.get_min_block_size(), kChunkSize) * kMaxStoredRangeCount;
  if (!file.should_store(std::ssize(data) / view.get_min_block_size(), std::ssize(data)))
    return write_ranges(file, view, position, data);
  for (ByteView chunk; !data.empty(); data = data.subspan(chunk.size()), position += std::ssize(chunk)) {
    chunk = data.first(std::min({chunk_size, kChunkSize, std::ssize(data)}));
    if (!try_store_ranges(file, view, position, chunk)) write_ranges(file, view, position, chunk);
  }
}

class StreamReader {
 public:
  StreamReader(const SystemFile& file, const FileView& view, bool uses_sieving)
      : file_(file), view_(view), uses_sieving_(uses_sieving) {}

  std::int64_t read_stream(std::int64_t position, MutableByteView data) {
    output_ = data.data();
    visit_file_ranges(view_, {position, std::ssize(data)}, [this](ByteRange range) { add_range(range); });
    read_group();
    return output_ - data.data();
  }

 private:
  void add_range(ByteRange range) {
    const std::int64_t gap_size = range.offset - (hull_.offset + hull_.size);
    const std::int64_t joined_size = range.offset + range.size - hull_.offset;
    if (uses_sieving_ && hull_.size > 0 && gap_size >= 0 && gap_size <= kMaxSievedGapSize &&
        joined_size <= kChunkSize && group_.size() < kMaxSievedRangeCount) {
      if (group_.empty()) group_.push_back(hull_);
      group_.push_back(range);
      hull_.size = joined_size;
    } else {
      read_group();
      hull_ = range;
    }
  }

  void read_group() {
    if (!has_reached_end_ && group_.empty()) {
      record_read(file_.read(hull_.offset, MutableByteView(output_, hull_.size)), hull_.size);
    } else if (!has_reached_end_) {
      if (!sieve_) sieve_ = std::make_unique_for_overwrite<std::byte[]>(kChunkSize);
      const std::int64_t end = hull_.offset + file_.read(hull_.offset, MutableByteView(sieve_.get(), hull_.size));
      for (const ByteRange range : group_) {
        const std::int64_t size = std::clamp<std::int64_t>(end - range.offset, 0, range.size);
        std::memcpy(output_, sieve_.get() + (range.offset - hull_.offset), size);
        record_read(size, range.size);
      }
    }
    group_.clear();
    hull_ = {};
  }

  void record_read(std::int64_t size, std::int64_t requested_size) {
    output_ += size;
    has_reached_end_ = size < requested_size;
  }

  const SystemFile& file_;
  const FileView& view_;
  const bool uses_sieving_;
  std::byte* output_ = nullptr;
  ByteRange hull_;
  std::vector<ByteRange> group_;  // the ranges in `hull_`, if there are several
  std::unique_ptr<std::byte[]> sieve_;
  bool has_reached_end_ = false;
};

}  // namespace

void write_directly(const SystemFile& file, const FileView& view, std::int64_t position, const TypedBuffer& buffer) {
  const std::int64_t size = buffer.get_byte_count();
  if (const std::byte* data = buffer.get_contiguous_data())
    return write_stream(file, view, position, ByteView(data, size));
  const auto storage = std::make_unique_for_overwrite<std::byte[]>(std::min(size, kChunkSize));
  for (std::int64_t done_size = 0; done_size < size; done_size += kChunkSize) {
    const MutableByteView chunk(storage.get(), std::min(kChunkSize, size - done_size));
    buffer.pack(done_size, chunk);
    write_stream(file, view, position + done_size, chunk);
  }
}

std::int64_t read_directly(const SystemFile& file, const FileView& view, std::int64_t position,
                           const TypedBuffer& buffer, bool uses_sieving) {
  const std::int64_t size = buffer.get_byte_count();
  StreamReader reader(file, view, uses_sieving);
  if (std::byte* data = buffer.get_contiguous_data()) return reader.read_stream(position, MutableByteView(data, size));
  const auto storage = std::make_unique_for_overwrite<std::byte[]>(std::min(size, kChunkSize));
  for (std::int64_t done_size = 0; done_size < size; done_size += kChunkSize) {
    const MutableByteView chunk(storage.get(), std::min(kChunkSize, size - done_size));
    const std::int64_t read_size = reader.read_stream(position + done_size, chunk);
    buffer.unpack(done_size, chunk.first(read_size));
    if (read_size < std::ssize(chunk)) return done_size + read_size;
  }
  return size;
}

}  // namespace libra::io
