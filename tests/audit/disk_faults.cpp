// An LD_PRELOAD library that makes the disk of AUDIT_DISK_PATH fail for the agent, while the symbolic link
// AUDIT_DISK_FAULT_PATH exists. The link's target is sync_error, sync_stall, write_error or write_stall.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <string_view>

namespace {

bool is_on_disk(int descriptor) {
  const char* disk_path = std::getenv("AUDIT_DISK_PATH");
  struct stat file {};
  struct stat disk {};
  // A rank's own files are not Libra's to handle.
  return disk_path != nullptr && std::getenv("LIBRA_RANK") == nullptr && fstat(descriptor, &file) == 0 &&
         !S_ISSOCK(file.st_mode) && stat(disk_path, &disk) == 0 && file.st_dev == disk.st_dev;
}

// Blocks while `operation` stalls, and returns whether it fails.
bool apply_fault(std::string_view operation) {
  const char* fault_path = std::getenv("AUDIT_DISK_FAULT_PATH");
  for (std::array<char, 32> target{}; fault_path != nullptr; usleep(20'000)) {
    const ssize_t length = readlink(fault_path, target.data(), target.size());
    const std::string_view fault(target.data(), length < 0 ? 0 : length);
    if (!fault.starts_with(operation)) return false;
    if (fault.ends_with("error")) return true;
  }
  return false;
}

template <typename Result, typename... Arguments>
Result call_with_fault(const char* name, std::string_view operation, int descriptor, Arguments... arguments) {
  if (is_on_disk(descriptor) && apply_fault(operation)) {
    errno = EIO;
    return -1;
  }
  return reinterpret_cast<Result (*)(int, Arguments...)>(dlsym(RTLD_NEXT, name))(descriptor, arguments...);
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int fsync(int descriptor) { return call_with_fault<int>("fsync", "sync", descriptor); }

ssize_t write(int descriptor, const void* data, size_t size) {
  return call_with_fault<ssize_t>("write", "write", descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return call_with_fault<ssize_t>("pwrite", "write", descriptor, data, size, offset);
}

ssize_t pwritev2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return call_with_fault<ssize_t>("pwritev2", "write", descriptor, vectors, count, offset, flags);
}
}
#pragma GCC visibility pop
