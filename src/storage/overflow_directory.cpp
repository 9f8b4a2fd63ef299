#include "storage/overflow_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <cerrno>
#include <cstdlib>

#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr std::string_view kUniqueSuffix = "XXXXXX";

// $TMPDIR may be shared with hosts that do not see this one's locks.
std::string format_name_prefix() {
  utsname names{};
  ::uname(&names);
  return format_text("libra-files-{}-", names.nodename);
}

FileDescriptor open_directory(const std::string& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

void remove_if_unused(const std::string& path) {
  const FileDescriptor directory = open_directory(path);
  struct stat status {};
  if (!directory || ::fstat(directory.get(), &status) < 0 || status.st_uid != ::geteuid()) return;
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) == 0) capture_failure([&] { PosixDisk().remove_path(path); });
}

void remove_unused_directories_in(const std::string& parent) {
  const std::string prefix = format_name_prefix();
  capture_failure([&] {
    for (const std::string& name : PosixDisk().list_directory(parent)) {
      if (name.starts_with(prefix) && name.size() == prefix.size() + kUniqueSuffix.size())
        remove_if_unused(join_path(parent, name));
    }
  });
}

}  // namespace

std::vector<std::string> list_overflow_parents() {
  std::vector<std::string> parents{"/var/tmp", "/tmp", "/dev/shm"};
  const char* const variable = std::getenv("TMPDIR");
  if (variable != nullptr && variable[0] == '/') parents.insert(parents.begin(), variable);
  return parents;
}

// Another process may remove the directory before it is locked.
OverflowDirectory::OverflowDirectory(const std::string& parent) {
  remove_unused_directories_in(parent);
  do {
    path_ = join_path(parent, format_name_prefix().append(kUniqueSuffix));
    if (::mkdtemp(path_.data()) == nullptr) throw_file_error("create", path_);
    lock_ = open_directory(path_);
    if (lock_ ? TEMP_FAILURE_RETRY(::flock(lock_.get(), LOCK_EX)) < 0 : errno != ENOENT) {
      const int error_number = errno;
      ::rmdir(path_.c_str());
      errno = error_number;
      throw_file_error("lock", path_);
    }
  } while (::access(path_.c_str(), F_OK) < 0);
}

OverflowDirectory::~OverflowDirectory() {
  if (lock_) capture_failure([&] { PosixDisk().remove_path(path_); });
}

void remove_unused_overflow_directories() {
  for (const std::string& parent : list_overflow_parents()) remove_unused_directories_in(parent);
}

}  // namespace libra::storage
