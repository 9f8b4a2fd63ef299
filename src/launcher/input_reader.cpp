#include "launcher/input_reader.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "launcher/file_access.h"

namespace libra {
namespace {

constexpr std::size_t kReadSize = 60 * kKiB;
constexpr std::size_t kMaxCompleteInputSize = 256 * kKiB;
constexpr Duration kForegroundPollInterval = std::chrono::milliseconds(200);

bool is_readable_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
         (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY;
}

bool is_null_device(const struct stat& status) {
  struct stat null_status {};
  return S_ISCHR(status.st_mode) && ::stat("/dev/null", &null_status) == 0 && status.st_rdev == null_status.st_rdev;
}

std::optional<std::string> read_short_file() {
  try {
    std::string bytes =
        read_range(STDIN_FILENO, ::lseek(STDIN_FILENO, 0, SEEK_CUR), kMaxCompleteInputSize + 1, "stdin");
    if (bytes.size() <= kMaxCompleteInputSize) return bytes;
  } catch (const Error&) {
    // InputReader reports the error.
    return std::nullopt;
  }
  return std::nullopt;
}

std::optional<std::string> drain_closed_pipe() {
  pollfd request{STDIN_FILENO, POLLIN, 0};
  int byte_count = 0;
  if (::poll(&request, 1, 0) <= 0 || (request.revents & POLLHUP) == 0 ||
      ::ioctl(STDIN_FILENO, FIONREAD, &byte_count) != 0 || std::cmp_greater(byte_count, kMaxCompleteInputSize)) {
    return std::nullopt;
  }
  std::string bytes(byte_count, '\0');
  bytes.resize(check_system_call(::read(STDIN_FILENO, bytes.data(), bytes.size()), "cannot read stdin"));
  return bytes;
}

// Other processes share stdin, so it stays in blocking mode, and they can take the bytes that a poll has announced.
FileDescriptor reopen_nonblocking() {
  struct stat status {};
  const bool is_pipe = ::fstat(STDIN_FILENO, &status) == 0 && S_ISFIFO(status.st_mode);
  const bool is_terminal = ::isatty(STDIN_FILENO) == 1 && ::ptsname(STDIN_FILENO) == nullptr;
  if (!(is_pipe || is_terminal) || (::fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY) return {};
  return FileDescriptor(::open("/proc/self/fd/0", O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

}  // namespace

std::optional<std::string> read_complete_input() {
  if (is_readable_file(STDIN_FILENO)) return read_short_file();
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) != 0) return std::nullopt;
  if (is_null_device(status)) return "";
  return S_ISFIFO(status.st_mode) ? drain_closed_pipe() : std::nullopt;
}

InputReader::InputReader(EventLoop& loop, bool can_restart, ErrorHandlers error_handlers)
    : loop_(loop), error_handlers_(std::move(error_handlers)), foreground_timer_(loop, [this] { read_stream(); }) {
  if (is_readable_file(STDIN_FILENO)) file_offset_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  if (can_restart) spool_.emplace();
  nonblocking_stream_ = reopen_nonblocking();
}

void InputReader::request_input(std::uint64_t offset, Handler handler) {
  watch_.reset();
  foreground_timer_.cancel();
  if (file_offset_ || offset < stream_byte_count_) {
    try {
      handler(read_stored_input(offset));
    } catch (const Error& error) {
      error_handlers_.on_error(error.what());
    }
  } else if (!stream_error_.empty()) {
    error_handlers_.on_stream_error(stream_error_);
  } else if (has_stream_ended_) {
    handler({});
  } else {
    handler_ = std::move(handler);
    read_stream();
  }
}

std::string InputReader::read_stored_input(std::uint64_t offset) const {
  if (file_offset_) return read_range(STDIN_FILENO, *file_offset_ + offset, kReadSize, "stdin");
  if (!spool_) throw_error(ErrorClass::kIo, "cannot restart: {}; redirect stdin from a file", spool_error_);
  return spool_->read_bytes(offset, kReadSize);
}

void InputReader::spool_bytes(const std::string& bytes) {
  try {
    if (spool_) spool_->append_bytes(bytes);
  } catch (const Error& error) {
    spool_.reset();
    spool_error_ = error.what();
    error_handlers_.on_warning(format_text("warning: {}; a failure will end the job", spool_error_));
  }
}

ssize_t InputReader::read_available_bytes(std::string& bytes) const {
  if (nonblocking_stream_) return ::read(nonblocking_stream_.get(), bytes.data(), bytes.size());
  const ssize_t byte_count = ::recv(STDIN_FILENO, bytes.data(), bytes.size(), MSG_DONTWAIT);
  return byte_count < 0 && errno == ENOTSOCK ? ::read(STDIN_FILENO, bytes.data(), bytes.size()) : byte_count;
}

void InputReader::read_stream() {
  watch_.reset();
  if (pollfd request{STDIN_FILENO, POLLIN, 0}; ::poll(&request, 1, 0) <= 0) {
    watch_.emplace(loop_, STDIN_FILENO, EPOLLIN, [this](std::uint32_t) { read_stream(); });
    return;
  }
  std::string bytes(kReadSize, '\0');
  const ssize_t byte_count = TEMP_FAILURE_RETRY(read_available_bytes(bytes));
  // A background job gets EIO from its terminal.
  if (byte_count < 0 && (errno == EAGAIN || (errno == EIO && ::isatty(STDIN_FILENO) == 1))) {
    return foreground_timer_.start_after(kForegroundPollInterval);
  }
  // nohup leaves stdin open for writing only, and a terminal that has closed gives EIO.
  if (byte_count < 0 && errno != EBADF && errno != EIO) {
    stream_error_ = format_text("cannot read stdin: {}", std::strerror(errno));
    return error_handlers_.on_stream_error(stream_error_);
  }
  bytes.resize(std::max<ssize_t>(byte_count, 0));
  has_stream_ended_ = bytes.empty();
  stream_byte_count_ += bytes.size();
  spool_bytes(bytes);
  handler_(std::move(bytes));
}

}  // namespace libra
