// The recorder's own file operations. They bypass the interposed functions, and return a negated error number.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "image/system_call.h"

namespace libra::file_journal {

class RawFile {
 public:
  RawFile(int directory, const char* path, int flags)
      : result_(invoke_system_call(SYS_openat, directory, path, flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}
  RawFile(const char* path, int flags) : RawFile(AT_FDCWD, path, flags) {}
  RawFile(const RawFile&) = delete;
  RawFile& operator=(const RawFile&) = delete;
  ~RawFile() {
    if (result_ >= 0) invoke_system_call(SYS_close, result_);
  }

  int get() const { return static_cast<int>(result_); }
  long get_error() const { return result_ < 0 ? result_ : 0; }

 private:
  long result_;
};

inline long read_status(int directory, const char* path, struct stat& status, int flags = 0) {
  return invoke_system_call(SYS_newfstatat, directory, path, &status, flags);
}

inline long read_status(int descriptor, struct stat& status) {
  return invoke_system_call(SYS_fstat, descriptor, &status);
}

inline long read_position(int descriptor) { return invoke_system_call(SYS_lseek, descriptor, 0, SEEK_CUR); }
inline long read_open_flags(int descriptor) { return invoke_system_call(SYS_fcntl, descriptor, F_GETFL); }
inline bool is_writable_path(const char* path) { return invoke_system_call(SYS_faccessat, AT_FDCWD, path, W_OK) == 0; }
inline bool is_writable_mode(long open_flags) { return open_flags >= 0 && (open_flags & O_ACCMODE) != O_RDONLY; }

// Succeeds if the directory exists.
inline long create_private_directory(const char* path) {
  const long result = invoke_system_call(SYS_mkdirat, AT_FDCWD, path, S_IRWXU);
  return result == -EEXIST ? 0 : result;
}

// Some file systems cannot sync a directory, and some parents of a root cannot be read.
inline long sync_directory(const char* path) {
  const RawFile directory(path, O_RDONLY | O_DIRECTORY);
  const long result =
      directory.get_error() != 0 ? directory.get_error() : invoke_system_call(SYS_fsync, directory.get());
  return result == -EINVAL || result == -EACCES ? 0 : result;
}

}  // namespace libra::file_journal
