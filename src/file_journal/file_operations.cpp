#include "file_journal/file_operations.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/error.h"

namespace libra::file_journal {
namespace {

constexpr std::uint64_t kCopySize = kMiB;

}  // namespace

File::File(std::string path, int flags, mode_t mode)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, mode)) {
  check_result(descriptor_.get(), "open");
}

struct stat File::read_status() const {
  struct stat status {};
  check_result(::fstat(descriptor_.get(), &status), "inspect");
  return status;
}

Bytes File::read_bytes(std::uint64_t offset, std::size_t byte_count) const {
  Bytes bytes(byte_count);
  std::size_t size = 0;
  for (ssize_t count = 1; count > 0 && size < byte_count; size += count) {
    count = ::pread(descriptor_.get(), bytes.data() + size, byte_count - size, static_cast<off_t>(offset + size));
    check_result(count, "read");
  }
  bytes.resize(size);
  return bytes;
}

void File::write_bytes(std::uint64_t offset, ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    check_result(count, "write");
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void File::write_zeros(ByteRange range) const {
  if (::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.begin),
                  static_cast<off_t>(range.end - range.begin)) == 0)
    return;
  for (; (range = skip_hole(range)).begin < range.end; range.begin += kCopySize)
    write_bytes(range.begin, Bytes(std::min(kCopySize, range.end - range.begin)));
}

void File::copy_range(const File& source, ByteRange range) const {
  for (; (range = source.skip_hole(range)).begin < range.end; range.begin += kCopySize)
    write_bytes(range.begin, source.read_bytes(range.begin, std::min(kCopySize, range.end - range.begin)));
}

ByteRange File::skip_hole(ByteRange range) const {
  const off_t offset = ::lseek(descriptor_.get(), static_cast<off_t>(range.begin), SEEK_DATA);
  if (offset >= 0) return {static_cast<std::uint64_t>(offset), range.end};
  return {errno == ENXIO ? range.end : range.begin, range.end};
}

void File::resize(std::uint64_t size) const {
  check_result(::ftruncate(descriptor_.get(), static_cast<off_t>(size)), "resize");
}

void File::sync() const { check_result(::fsync(descriptor_.get()), "sync"); }

void File::check_result(long result, const char* verb) const {
  if (result < 0) throw_file_error(verb, path_);
}

void throw_file_error(const char* verb, const std::string& path) {
  const int error_number = errno;
  const std::string operation = format_text("cannot {} {}", verb, path);
  errno = error_number;
  throw_system_error(operation);
}

std::string get_parent_path(const std::string& path) {
  return path.substr(0, std::max<std::size_t>(path.rfind('/'), 1));
}

std::optional<struct stat> find_status(const std::string& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) == 0) return status;
  if (errno != ENOENT && errno != ENOTDIR && errno != ELOOP) throw_file_error("inspect", path);
  return std::nullopt;
}

std::string read_link_target(const std::string& path) {
  std::string target(PATH_MAX, '\0');
  target.resize(std::max<ssize_t>(::readlink(path.c_str(), target.data(), target.size()), 0));
  return target;
}

std::vector<std::string> list_names(const std::string& directory) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(directory.c_str()), ::closedir);
  if (!stream && errno != ENOENT && errno != ENOTDIR) throw_file_error("list", directory);
  std::vector<std::string> names;
  while (stream) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr && errno != 0) throw_file_error("list", directory);
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  return names;
}

void create_directories(const std::string& path) {
  if (find_status(path)) return;
  create_directories(get_parent_path(path));
  if (::mkdir(path.c_str(), ACCESSPERMS) < 0 && errno != EEXIST) throw_file_error("create", path);
  sync_directory(get_parent_path(path));
}

void sync_directory(const std::string& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && ::fsync(directory.get()) < 0 && errno != EINVAL) throw_file_error("sync", path);
}

void touch_file(const std::string& path) {
  if (::futimens(File(path, O_WRONLY | O_CREAT).get_descriptor(), nullptr) < 0) throw_file_error("touch", path);
}

void remove_tree(const std::string& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
}

}  // namespace libra::file_journal
