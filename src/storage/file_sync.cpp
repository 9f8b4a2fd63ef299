#include "storage/file_sync.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "base/output_descriptors.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr std::size_t kMaxOpenFileCount = 64;

bool has_file_data(const std::string& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) != 0 || S_ISREG(status.st_mode) || S_ISDIR(status.st_mode);
}

FileDescriptor open_for_sync(const std::string& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

// Returns an empty descriptor if half of the process's are in use, since a save needs the others for its own files.
FileDescriptor open_if_affordable(const std::string& path) {
  FileDescriptor file = open_for_sync(path);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  if (file && static_cast<rlim_t>(file.get()) >= limit.rlim_cur / 2) file.reset();
  return file;
}

// Reaches a file that has been renamed, or that its permissions hide.
void sync_file_system(const std::string& path, std::set<dev_t>& synced_devices) {
  for (std::filesystem::path directory = path; directory.has_relative_path();) {
    directory = directory.parent_path();
    const FileDescriptor descriptor = open_for_sync(directory);
    struct stat status {};
    if (!descriptor || ::fstat(descriptor.get(), &status) != 0) continue;
    if (synced_devices.insert(status.st_dev).second && ::syncfs(descriptor.get()) != 0) throw_file_error("write", path);
    return;
  }
}

}  // namespace

// All files start their write-back before the first is awaited, so that they share the file system's commits. The
// first ones stay open, since the program may soon delete them.
void sync_files(const std::set<std::string>& paths) {
  std::map<std::string, FileDescriptor> targets;
  for (const std::string& path : paths) {
    targets.try_emplace(std::filesystem::path(path).parent_path());
    if (has_file_data(path))
      targets[path] = targets.size() < kMaxOpenFileCount ? open_if_affordable(path) : FileDescriptor();
  }
  for (const auto& [path, file] : targets)
    ::sync_file_range(file ? file.get() : open_for_sync(path).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  std::set<dev_t> synced_devices;
  for (auto& [path, kept_file] : targets) {
    const FileDescriptor file = kept_file ? std::move(kept_file) : open_for_sync(path);
    if (!file) {
      sync_file_system(path, synced_devices);
    } else if (!sync_descriptor(file.get())) {
      throw_file_error("write", path);
    }
  }
}

}  // namespace libra::storage
