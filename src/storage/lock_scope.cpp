#include "storage/lock_scope.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>
#include <string>

#include "base/format.h"

namespace libra::storage {
namespace {

bool has_local_locks(const std::string& type, const std::string& options) {
  const auto has_option = [&](const std::string& name) {
    return (',' + options + ',').find(',' + name + ',') != std::string::npos;
  };
  if (type.starts_with("nfs"))
    return has_option("nolock") || has_option("local_lock=flock") || has_option("local_lock=all");
  if (type == "lustre") return !has_option("flock");
  if (type == "cifs" || type == "smb3") return has_option("nobrl");
  if (type == "gfs2" || type == "ocfs2") return has_option("localflocks");
  // The mount options of these do not show the scope. "fuseblk" is a local disk.
  return type == "gpfs" || type == "beegfs" || type == "9p" || type == "virtiofs" || type == "fuse" ||
         type.starts_with("fuse.");
}

}  // namespace

// A line is "id parent major:minor root mount_point ... - type source options".
bool is_flock_local_to_host(std::istream& mount_table, dev_t device) {
  const std::string expected_device = format_text("{}:{}", major(device), minor(device));
  for (std::string line; std::getline(mount_table, line);) {
    std::istringstream fields(line);
    std::string field;
    if (!(fields >> field >> field >> field) || field != expected_device) continue;
    while (fields >> field && field != "-") continue;
    std::string type;
    std::string options;
    fields >> type >> field >> options;
    return has_local_locks(type, options);
  }
  return false;
}

bool is_flock_local_to_host(int descriptor) {
  struct stat status {};
  std::ifstream mount_table("/proc/self/mountinfo");
  return ::fstat(descriptor, &status) == 0 && is_flock_local_to_host(mount_table, status.st_dev);
}

}  // namespace libra::storage
