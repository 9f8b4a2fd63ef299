#include "process/output_forwarder.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <optional>

#include "base/bytes.h"
#include "base/output_descriptors.h"
#include "process/descriptors.h"

namespace libra {
namespace {

constexpr std::size_t kReadSize = 64 * kKiB;
constexpr std::size_t kMaxLineSize = 4 * kMiB;
constexpr std::size_t kMaxPartialByteCount = 32 * kMiB;
constexpr Duration kPartialLineDelay = std::chrono::milliseconds(100);
// A large block that ends inside a line is a full stdio or pipe buffer and not a prompt: the remainder will follow.
constexpr Duration kSplitBlockDelay = std::chrono::seconds(2);
// stdio writes exact multiples of this size, and the rest of the line only with its next block.
constexpr std::size_t kStdioBlockSize = 4 * kKiB;

// A local file system reports a failed write-back only here. Returns false with errno set after such a failure.
bool sync_regular_file(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) < 0 || !S_ISREG(status.st_mode)) return true;
  return sync_descriptor(descriptor);
}

std::string format_label(std::string label, int source_id) {
  for (std::size_t index = 0; (index = label.find("%r")) != std::string::npos;)
    label.replace(index, 2, std::to_string(source_id));
  return label;
}

}  // namespace

struct OutputForwarder::Source {
  int id = kAnonymousSource;
  FileDescriptor pipe;
  std::string partial_line;
  bool is_held = false;
  std::optional<Watch> watch;
  std::optional<Timer> partial_line_timer;
};

OutputForwarder::OutputForwarder(int destination, ErrorHandler on_error, std::string label)
    : destination_(destination),
      on_error_(std::move(on_error)),
      label_(std::move(label)),
      read_buffer_(kReadSize),
      thread_([this] { loop_.run(); }) {}

OutputForwarder::~OutputForwarder() {
  flush([this] { loop_.stop(); });
  thread_.join();
}

void OutputForwarder::add_source(FileDescriptor pipe, int source_id, std::string partial_line) {
  make_nonblocking(pipe.get());
  auto source = std::make_shared<Source>();
  source->id = source_id;
  source->pipe = std::move(pipe);
  source->partial_line = std::move(partial_line);
  loop_.post([this, owner = std::move(source)] {
    Source& added = *(sources_[owner.get()] = owner);
    partial_byte_count_ += added.partial_line.size();
    added.watch.emplace(loop_, added.pipe.get(), EPOLLIN, [this, &added](std::uint32_t) { read_source(added); });
    added.partial_line_timer.emplace(loop_, [this, &added] {
      // If this thread was blocked, the end of the line can be in the pipe. Reading it restarts the timer.
      if (!added.is_held && !has_queued_bytes(added.pipe.get())) write_partial_line(added);
    });
  });
}

void OutputForwarder::copy_partial_lines(std::function<void(std::map<int, std::string>)> handler) {
  loop_.post([this, handler = std::move(handler)] {
    drain_sources();
    std::map<int, std::string> lines;
    for (const auto& [address, source] : sources_) {
      if (!source->partial_line.empty()) lines[source->id] = source->partial_line;
    }
    handler(std::move(lines));
  });
}

void OutputForwarder::hold_partial_lines(bool are_held) {
  loop_.post([this, are_held] {
    for (const auto& [address, source] : sources_) {
      if (std::exchange(source->is_held, are_held) && !source->partial_line.empty())
        source->partial_line_timer->start_no_later_than(Clock::now() + kSplitBlockDelay);
    }
  });
}

void OutputForwarder::write_line(std::string line) {
  loop_.post([this, line = std::move(line)] {
    read_all_sources();
    write_bytes((is_at_line_start_ ? "" : "\n") + line + '\n');
  });
}

void OutputForwarder::flush(std::function<void()> on_flushed) {
  loop_.post([this, on_flushed = std::move(on_flushed)] {
    drain_sources();
    for (const auto& entry : sources_) write_partial_line(*entry.second);
    if (!confirm_writes(destination_)) report_error();
    if (std::exchange(should_sync_, false) && !sync_regular_file(destination_)) report_error();
    on_flushed();
  });
}

void OutputForwarder::sync_lines(std::function<void(bool)> on_synced) {
  loop_.post([this, on_synced = std::move(on_synced)] {
    drain_sources();
    const bool has_written = std::exchange(has_unsynced_bytes_, false);
    if (has_written && !sync_regular_file(destination_)) report_error();
    on_synced(has_written);
  });
}

void OutputForwarder::request_sync() {
  loop_.post([this] { should_sync_ = true; });
}

void OutputForwarder::read_source(Source& source) {
  const ssize_t byte_count = ::read(source.pipe.get(), read_buffer_.data(), read_buffer_.size());
  if (byte_count > 0) {
    append_bytes(source, {read_buffer_.data(), static_cast<std::size_t>(byte_count)});
  } else if (byte_count == 0 || errno != EAGAIN) {
    if (source.is_held) partial_byte_count_ -= std::exchange(source.partial_line, {}).size();
    write_partial_line(source);
    sources_.erase(&source);
  }
}

void OutputForwarder::read_all_sources() {
  for (auto entry = sources_.begin(); entry != sources_.end();) read_source(*(entry++)->second);
}

// A program can enlarge its pipe to 1 MiB. That bound ends the loop if a source is still writing.
void OutputForwarder::drain_sources() {
  const auto has_bytes = [](const auto& entry) { return has_queued_bytes(entry.second->pipe.get()); };
  for (std::size_t byte_count = 0; byte_count < kMiB; byte_count += kReadSize) {
    read_all_sources();
    if (std::ranges::none_of(sources_, has_bytes)) return;
  }
}

void OutputForwarder::append_bytes(Source& source, std::string_view bytes) {
  const Duration delay = bytes.size() >= PIPE_BUF ? kSplitBlockDelay : kPartialLineDelay;
  const bool is_stdio_block = bytes.size() % kStdioBlockSize == 0 && bytes.find('\n') != std::string_view::npos;
  if (const std::size_t last_newline = bytes.rfind('\n'); last_newline != std::string_view::npos) {
    const std::string_view lines = bytes.substr(0, last_newline + 1);
    if (source.partial_line.empty()) {
      write_source_bytes(source, lines);
    } else {
      // With two writes, another launcher that appends to the same file could split the line.
      source.partial_line += lines;
      partial_byte_count_ += lines.size();
      write_partial_line(source);
    }
    bytes.remove_prefix(last_newline + 1);
  }
  if (bytes.empty()) return;
  source.partial_line += bytes;
  partial_byte_count_ += bytes.size();
  if (source.partial_line.size() > kMaxLineSize || partial_byte_count_ > kMaxPartialByteCount) {
    write_partial_line(source);
    finish_long_line(source);
  } else if (is_stdio_block) {
    source.partial_line_timer->cancel();
  } else if (delay == kSplitBlockDelay) {
    source.partial_line_timer->start_after(delay);
  } else {
    // A progress bar keeps writing without a newline, so further bytes must not postpone the deadline.
    source.partial_line_timer->start_no_later_than(Clock::now() + delay);
  }
}

// Keeps the other sources out of a line that exceeds the memory limit, but not for ever out of a binary stream.
void OutputForwarder::finish_long_line(Source& source) {
  const TimePoint deadline = Clock::now() + kSplitBlockDelay;
  while (Clock::now() < deadline && wait_until_readable(source.pipe.get(), Clock::now() + kPartialLineDelay)) {
    const ssize_t byte_count = ::read(source.pipe.get(), read_buffer_.data(), read_buffer_.size());
    if (byte_count <= 0) return;
    const std::string_view bytes(read_buffer_.data(), byte_count);
    if (bytes.find('\n') != std::string_view::npos) return append_bytes(source, bytes);
    write_source_bytes(source, bytes);
  }
}

void OutputForwarder::write_partial_line(Source& source) {
  source.partial_line_timer->cancel();
  partial_byte_count_ -= source.partial_line.size();
  write_source_bytes(source, source.partial_line);
  std::string().swap(source.partial_line);
}

// With labels, an incomplete line ends where another source writes, so that no line has the output of two.
void OutputForwarder::write_source_bytes(const Source& source, std::string_view bytes) {
  if (label_.empty() || source.id == kAnonymousSource || bytes.empty()) return write_bytes(bytes);
  const bool continues_line = std::exchange(last_source_id_, source.id) == source.id && !is_at_line_start_;
  const std::string label = format_label(label_, source.id);
  std::string text = continues_line ? "" : is_at_line_start_ ? label : '\n' + label;
  for (std::size_t index = 0; (index = bytes.find('\n')) < bytes.size() - 1; bytes.remove_prefix(index + 1))
    text.append(bytes.substr(0, index + 1)).append(label);
  write_bytes(text.append(bytes));
}

void OutputForwarder::write_bytes(std::string_view bytes) {
  if (bytes.empty()) return;
  is_at_line_start_ = bytes.back() == '\n';
  has_unsynced_bytes_ = true;
  is_writing_ = true;
  if (!write_blocking(destination_, bytes)) report_error();
  is_writing_ = false;
}

void OutputForwarder::report_error() {
  if (!std::exchange(has_failed_, true) && on_error_) on_error_(errno);
}

}  // namespace libra
