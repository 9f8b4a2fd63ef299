#include "window/block_list.h"

#include "datatype/typed_buffer.h"
#include "window/command.h"

namespace libra::window {
namespace {

constexpr std::int64_t kMinAlignedSize = 1 * kKiB;

void append_bytes(Bytes& output, ByteView bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

}  // namespace

void BlockList::encode(const Datatype& type, ByteRange hull, StreamRange range, Bytes& output) {
  Header header{hull, 0, 0};
  output.resize(sizeof header);
  visit_block_runs(type, 0, range, [&](const BlockRun& run) {
    append_bytes(output, view_bytes(Run{run.offset, run.offsets != nullptr ? kListedStride : run.stride,
                                        static_cast<std::uint32_t>(run.size), static_cast<std::uint32_t>(run.count)}));
    if (run.offsets != nullptr) append_bytes(output, std::as_bytes(std::span(run.offsets, run.count)));
    ++header.run_count;
  });
  if (range.size >= kMinAlignedSize)
    output.resize(round_up(sizeof(Command) + output.size(), kCacheLineSize) - sizeof(Command));
  header.encoded_size = static_cast<std::uint32_t>(output.size());
  std::memcpy(output.data(), &header, sizeof header);
}

template <typename Visitor>
void BlockList::decode_runs(const Visitor& visit) const {
  const auto* run = reinterpret_cast<const Run*>(header_ + 1);
  for (std::uint32_t index = 0; index < header_->run_count; ++index) {
    const auto* offsets = run->stride == kListedStride ? reinterpret_cast<const std::int64_t*>(run + 1) : nullptr;
    visit(BlockRun{run->offset, run->block_size, run->block_count, run->stride, offsets});
    run = offsets != nullptr ? reinterpret_cast<const Run*>(offsets + run->block_count) : run + 1;
  }
}

std::byte* BlockList::find_only_block(std::byte* base) const {
  const auto& run = *reinterpret_cast<const Run*>(header_ + 1);
  const bool is_block = header_->run_count == 1 && run.block_count == 1 && run.stride != kListedStride;
  return is_block ? offset_address(base, run.offset) : nullptr;
}

void BlockList::visit_runs(const RunVisitor& visit) const { decode_runs(visit); }

void BlockList::gather(std::byte* base, std::byte* output) const {
  decode_runs([&](const BlockRun& run) { output = pack_run(run, base, output); });
}

void BlockList::scatter(const std::byte* input, std::byte* base) const {
  decode_runs([&](const BlockRun& run) { input = unpack_run(run, base, input); });
}

}  // namespace libra::window
