#include "io/block_message.h"

#include "datatype/block_copy.h"

namespace libra::io {
namespace {

using Word = std::uint32_t;

struct Header {
  Word description_size;
  Word hull_begin;
  Word hull_end;
};

// With a stride of 0, `count` offsets follow, which are relative to `offset`. With kSingleBlockFlag in `size`, the
// record ends after that field.
struct RunRecord {
  Word offset;
  Word size;
  Word count;
  Word stride;
};

constexpr Word kSingleBlockFlag = Word{1} << 31;
constexpr std::int64_t kWordSize = sizeof(Word);
// No block takes more than kMaxBlockOverhead. The first and the last one may be shorter than the view's minimum.
constexpr std::int64_t kMaxBlockOverhead = (sizeof(RunRecord) + 2 * kWordSize) / 2;
constexpr std::int64_t kMaxFixedOverhead = sizeof(Header) + 2 * kMaxBlockOverhead + kWordSize;

struct SingleBlock {
  static constexpr std::int64_t block_count = 1;
  static constexpr StridedOffsets offsets{0};

  std::int64_t block_size;
};

// Calls visit(offset, BlockGrid or SingleBlock) for each run.
template <typename Visitor>
void visit_records(const std::byte* message, const Visitor& visit) {
  const Word* const end =
      reinterpret_cast<const Word*>(message + reinterpret_cast<const Header*>(message)->description_size);
  for (const Word* input = reinterpret_cast<const Word*>(message + sizeof(Header)); input < end;) {
    if ((input[1] & kSingleBlockFlag) != 0) {
      visit(input[0], SingleBlock{input[1] ^ kSingleBlockFlag});
      input += 2;
      continue;
    }
    const RunRecord record = *reinterpret_cast<const RunRecord*>(input);
    input += sizeof record / sizeof(Word);
    if (record.stride != 0) {
      visit(record.offset, BlockGrid<StridedOffsets>{record.size, {record.stride}, record.count});
    } else {
      visit(record.offset, BlockGrid<const Word*>{record.size, input, record.count});
      input += record.count;
    }
  }
}

template <Direction kDirection>
std::byte* copy_run(SingleBlock block, std::byte* memory, std::byte* stream) {
  return copy_block<kDirection>(memory, stream, block.block_size);
}

template <Direction kDirection, typename Offsets>
std::byte* copy_run(const BlockGrid<Offsets>& grid, std::byte* memory, std::byte* stream) {
  return copy_grid<kDirection>(grid, memory, stream);
}

}  // namespace

std::int64_t compute_max_message_data_size(const FileView& view) {
  constexpr std::int64_t kCapacity = kMaxMessageSize - kMaxFixedOverhead;
  const std::int64_t block_size = std::min(view.get_min_block_size(), kCapacity);
  return kCapacity * block_size / (block_size + kMaxBlockOverhead);
}

std::int64_t compute_max_message_size(const FileView& view, std::int64_t data_size) {
  return kMaxFixedOverhead + data_size + data_size / view.get_min_block_size() * kMaxBlockOverhead;
}

std::int64_t encode_read(const FileView& view, StreamRange range, std::int64_t window_offset, std::byte* message) {
  Word* output = reinterpret_cast<Word*>(message + sizeof(Header));
  view.visit_runs(range, [&output, window_offset](const BlockRun& run) {
    const auto offset = static_cast<Word>(run.get_offset(0) - window_offset);
    if (run.count == 1) {
      *output++ = offset;
      *output++ = static_cast<Word>(run.size) | kSingleBlockFlag;
      return;
    }
    const bool is_listed = run.offsets != nullptr;
    const RunRecord record{offset, static_cast<Word>(run.size), static_cast<Word>(run.count),
                           static_cast<Word>(is_listed ? 0 : run.stride)};
    std::memcpy(output, &record, sizeof record);
    output += sizeof record / sizeof(Word);
    if (!is_listed) return;
    output =
        std::transform(run.offsets, run.offsets + run.count, output,
                       [first = run.offsets[0]](std::int64_t offset) { return static_cast<Word>(offset - first); });
  });
  const Header header{static_cast<Word>(reinterpret_cast<std::byte*>(output) - message),
                      static_cast<Word>(view.get_offset(range.position) - window_offset),
                      static_cast<Word>(view.get_offset(range.get_end() - 1) + 1 - window_offset)};
  std::memcpy(message, &header, sizeof header);
  return header.description_size;
}

std::int64_t encode_write(const Transfer& transfer, StreamRange range, std::int64_t window_offset, std::byte* message) {
  const std::int64_t description_size = encode_read(*transfer.view, range, window_offset, message);
  const std::int64_t size = round_up(description_size + range.size, kWordSize);
  std::memset(message + size - kWordSize, 0, kWordSize);
  transfer.buffer.pack(range.position - transfer.position, MutableByteView(message + description_size, range.size));
  return size;
}

ByteRange BlockMessage::get_hull() const {
  const Header& header = *reinterpret_cast<const Header*>(message_);
  return {header.hull_begin, header.hull_end - header.hull_begin};
}

std::int64_t BlockMessage::scatter_data(std::byte* window, CoverageMap& coverage) const {
  std::byte* data = message_ + reinterpret_cast<const Header*>(message_)->description_size;
  visit_records(message_, [&](std::int64_t offset, const auto& grid) {
    data = copy_run<Direction::kUnpack>(grid, window + offset, data);
    for (std::int64_t index = 0; index < grid.block_count; ++index) {
      coverage.add_range(offset + grid.offsets[index], grid.block_size);
    }
  });
  return round_up<std::int64_t>(data - message_, kWordSize);
}

std::int64_t BlockMessage::gather_data(std::byte* window, std::int64_t end_offset, std::byte* output) const {
  const ByteRange hull = get_hull();
  const bool is_complete = hull.offset + hull.size <= end_offset;
  std::int64_t size = 0;
  visit_records(message_, [&](std::int64_t offset, const auto& grid) {
    output = copy_run<Direction::kPack>(grid, window + offset, output);
    if (is_complete) size += grid.block_size * grid.block_count;
    for (std::int64_t index = 0; !is_complete && index < grid.block_count; ++index) {
      size += std::clamp<std::int64_t>(end_offset - offset - grid.offsets[index], 0, grid.block_size);
    }
  });
  return size;
}

}  // namespace libra::io
