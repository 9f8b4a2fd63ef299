#include "storage/directory_owner.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr uid_t kSquashedRootId = 65534;

// A network file system may show this user's files under another id. Only the owner and root can change a mode.
bool is_trusted(const std::string& path, const struct stat& status) {
  if (status.st_uid == ::geteuid() || status.st_uid == 0) return true;
  if (::geteuid() == 0) return status.st_uid == kSquashedRootId;
  struct stat target {};
  if (::stat(path.c_str(), &target) < 0 || target.st_uid != status.st_uid) return false;
  return ::chmod(path.c_str(), target.st_mode & ALLPERMS) == 0;
}

// It checks both a symbolic link and its target. A path that does not exist passes.
void check_path_owner(const std::string& path) {
  for (const auto read_status : {::lstat, ::stat}) {
    if (struct stat status{}; read_status(path.c_str(), &status) == 0 && !is_trusted(path, status)) {
      throw_error(ErrorClass::kIo,
                  "{} belongs to uid {}, who could supply or delete checkpoints; use a directory of uid {}", path,
                  status.st_uid, ::geteuid());
    }
  }
}

}  // namespace

void check_directory_owner(const std::string& directory, const std::string& name) {
  const std::string path = join_path(directory, name);
  check_path_owner(directory);
  check_path_owner(path);
  for (const std::string& entry : PosixDisk().list_directory(path)) {
    if (parse_series_name(entry)) check_path_owner(join_path(path, entry));
  }
}

}  // namespace libra::storage
