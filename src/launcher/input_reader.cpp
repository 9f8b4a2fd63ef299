#include "launcher/input_reader.h"

#include <poll.h>
#include <sys/stat.h>

#include <cerrno>

namespace libra {
namespace {

constexpr std::size_t kReadSize = 60 * kKiB;
constexpr Duration kForegroundPollInterval = std::chrono::milliseconds(200);

}  // namespace

InputReader::InputReader(EventLoop& loop, std::size_t replay_limit)
    : loop_(loop), replay_limit_(replay_limit), foreground_timer_(loop, [this] { read_stream(); }) {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) == 0 && S_ISREG(status.st_mode)) file_offset_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
}

bool InputReader::request_input(std::uint64_t offset, Handler handler) {
  watch_.reset();
  foreground_timer_.cancel();
  if (file_offset_) {
    handler(read_file(offset));
  } else if (offset < stream_byte_count_) {
    if (replay_buffer_.size() < stream_byte_count_) return false;
    handler(replay_buffer_.substr(offset, kReadSize));
  } else if (has_stream_ended_) {
    handler({});
  } else {
    handler_ = std::move(handler);
    read_stream();
  }
  return true;
}

std::string InputReader::read_file(std::uint64_t offset) const {
  std::string bytes(kReadSize, '\0');
  bytes.resize(std::max<ssize_t>(::pread(STDIN_FILENO, bytes.data(), bytes.size(), *file_offset_ + offset), 0));
  return bytes;
}

// Other processes share stdin, so it stays in blocking mode.
void InputReader::read_stream() {
  watch_.reset();
  if (pollfd request{STDIN_FILENO, POLLIN, 0}; ::poll(&request, 1, 0) <= 0) {
    watch_.emplace(loop_, STDIN_FILENO, EPOLLIN, [this](std::uint32_t) { read_stream(); });
    return;
  }
  std::string bytes(kReadSize, '\0');
  const ssize_t byte_count = ::read(STDIN_FILENO, bytes.data(), bytes.size());
  // A background job gets EIO from its terminal.
  if (byte_count < 0 && (errno == EAGAIN || (errno == EIO && ::isatty(STDIN_FILENO) == 1))) {
    return foreground_timer_.start_after(kForegroundPollInterval);
  }
  bytes.resize(std::max<ssize_t>(byte_count, 0));
  has_stream_ended_ = bytes.empty();
  stream_byte_count_ += bytes.size();
  if (stream_byte_count_ <= replay_limit_) replay_buffer_ += bytes;
  handler_(std::move(bytes));
}

}  // namespace libra
