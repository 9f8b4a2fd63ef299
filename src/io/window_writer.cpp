#include "io/window_writer.h"

#include "datatype/block_copy.h"
#include "io/block_message.h"

namespace libra::io {
namespace {

void write_covered_ranges(const SystemFile& file, std::int64_t window_offset, std::byte* data,
                          const CoverageMap& coverage) {
  ByteRange hull;
  std::int64_t range_count = 0;
  coverage.visit_ranges([&](ByteRange range) {
    if (range_count++ == 0) hull.offset = range.offset;
    hull.size = range.offset + range.size - hull.offset;
  });
  if (range_count == 1) return file.write(window_offset + hull.offset, ByteView(data + hull.offset, hull.size));
  const auto store = [&](std::byte* base) {
    coverage.visit_ranges([&](ByteRange range) {
      copy_block<Direction::kUnpack>(offset_address(base, window_offset + range.offset), data + range.offset,
                                     range.size);
    });
  };
  if (file.should_store(range_count, hull.size) &&
      file.try_store({window_offset + hull.offset, hull.size}, data[hull.offset + hull.size - 1], store)) {
    return;
  }
  coverage.visit_ranges(
      [&](ByteRange range) { file.write(window_offset + range.offset, ByteView(data + range.offset, range.size)); });
}

}  // namespace

bool WindowWriter::try_open_window() {
  std::optional<Window>& window = windows_[open_index_];
  if (!window) window.emplace(window_size_);
  return transfer_.try_finish_job(window->job);
}

void WindowWriter::scatter_messages(MutableByteView messages) {
  Window& window = *windows_[open_index_];
  while (!messages.empty()) {
    messages = messages.subspan(BlockMessage(messages.data()).scatter_data(window.data.get_data(), window.coverage));
  }
}

void WindowWriter::write_window(std::int64_t window_offset, JobThread thread) {
  if (transfer_.error) return;
  Window& window = *windows_[open_index_];
  const SystemFile& file = *transfer_.file;
  window.job = IoJob::start(transfer_.communicator->get_engine(), thread, [&, window_offset] {
    write_covered_ranges(file, window_offset, window.data.get_data(), window.coverage);
    window.coverage.clear();
  });
  if (!transfer_.try_finish_job(window.job)) open_index_ = 1 - open_index_;
}

bool WindowWriter::advance() {
  bool has_progress = false;
  for (std::optional<Window>& window : windows_) {
    has_progress |= window && window->job && transfer_.try_finish_job(window->job);
  }
  return has_progress;
}

bool WindowWriter::is_done() const {
  return std::ranges::none_of(windows_, [](const auto& window) { return window && window->job; });
}

}  // namespace libra::io
