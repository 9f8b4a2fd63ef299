#include "agent/health/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/file_descriptor.h"
#include "base/format.h"

namespace libra {

std::string probe_directory(const std::string& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (file && ::write(file.get(), "", 1) == 1 && ::fsync(file.get()) == 0) return "";
  if (errno != EROFS && errno != EIO) return "";
  return format_text("cannot write to {}: {}", directory, std::generic_category().message(errno));
}

}  // namespace libra
