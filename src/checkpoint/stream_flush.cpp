#include "checkpoint/stream_flush.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cwchar>
#include <memory>
#include <string>

// glibc's list of streams. fflush(nullptr) would wait for every stream, such as a stdin that another thread reads.
// NOLINTBEGIN(bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
FILE* _IO_iter_next(FILE* stream);
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {
namespace {

bool is_appending(int descriptor) { return (::fcntl(descriptor, F_GETFL) & O_APPEND) != 0; }

// Returns -1 after an error.
off_t read_write_offset(int descriptor) {
  if (!is_appending(descriptor)) return ::lseek(descriptor, 0, SEEK_CUR);
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_size : -1;
}

}  // namespace

void visit_c_streams(const std::function<void(FILE*)>& visit) {
  _IO_list_lock();
  const std::shared_ptr<void> unlocker(nullptr, [](void*) { _IO_list_unlock(); });
  for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) visit(stream);
}

// glibc drops the bytes that it could not write.
bool flush_c_stream(FILE* stream) {
  ::flockfile(stream);
  const std::unique_ptr<FILE, void (*)(FILE*)> lock(stream, ::funlockfile);
  if (::__fpending(stream) == 0 || std::fwide(stream, 0) > 0) return std::fflush(stream) == 0;
  const std::string bytes(stream->_IO_write_base, stream->_IO_write_ptr);
  const bool had_error = std::ferror(stream) != 0;
  const off_t end_offset = ::ftello(stream);
  if (std::fflush(stream) == 0) return true;
  const int error_number = errno;
  if (const off_t offset = ::ftello(stream); offset >= 0 && end_offset >= 0) {
    const auto missing_count = static_cast<std::size_t>(std::clamp<off_t>(end_offset - offset, 0, std::ssize(bytes)));
    const char* missing_bytes = bytes.data() + bytes.size() - missing_count;
    if (std::fwrite(missing_bytes, 1, missing_count, stream) == missing_count && !had_error) std::clearerr(stream);
  }
  errno = error_number;
  return false;
}

// libstdc++ keeps the whole buffer, including the bytes that it has written.
bool flush_cpp_buffer(const CppStreams& streams, const CppBuffer& buffer) {
  const int descriptor = buffer.descriptor;
  const off_t offset = read_write_offset(descriptor);
  if (streams.flush_buffer(buffer)) return true;
  const int error_number = errno;
  if (offset >= 0 && read_write_offset(descriptor) > offset &&
      (!is_appending(descriptor) || ::ftruncate(descriptor, offset) == 0))
    ::lseek(descriptor, offset, SEEK_SET);
  errno = error_number;
  return false;
}

}  // namespace libra
