// Temporary directories for a rank's own files, for when the disk of the checkpoint directory is full.
#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace libra::storage {

// In order of preference: $TMPDIR, /var/tmp, /tmp and /dev/shm.
std::vector<std::string> list_overflow_parents();

// A new private directory in `parent`. It is in use while this object or a copy of its descriptor exists.
class OverflowDirectory {
 public:
  explicit OverflowDirectory(const std::string& parent);
  OverflowDirectory(OverflowDirectory&& other) noexcept = default;
  ~OverflowDirectory();

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
  FileDescriptor lock_;
};

// Removes this user's overflow directories on this host that are not in use, as after their ranks' exit. Ignores
// errors.
void remove_unused_overflow_directories();

}  // namespace libra::storage
