#include "file_journal/removed_files.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "file_journal/path_filter.h"

namespace libra::file_journal {
namespace {

constexpr std::uint64_t kMaxWholeCopySize = 16 * kMiB;
// Thousands of ranks may each have appended to a log.
constexpr std::uint64_t kMaxTotalWholeCopySize = 256 * kMiB;

File create_copy(const std::string& path) { return {path, O_WRONLY | O_CREAT | O_EXCL}; }

void write_copy(const File& copy, const File& source, const std::vector<ByteRange>& ranges) {
  const std::string& path = copy.get_path();
  try {
    for (const ByteRange range : ranges) copy.copy_range(source, range);
    copy.resize(source.read_status().st_size);
    copy.sync();
  } catch (const Error&) {
    ::unlink(path.c_str());
    throw;
  }
  sync_directory(get_parent_path(path));
}

}  // namespace

std::string RemovedFiles::move_entry(const std::string& path) {
  std::string destination = prepare_destination(path);
  if (::rename(path.c_str(), destination.c_str()) < 0) {
    if (errno != EXDEV) throw_file_error("move", path);
    if (const std::optional<struct stat> status = find_status(path); status && S_ISREG(status->st_mode))
      write_copy(create_copy(destination), File(path, O_RDONLY), {{0, static_cast<std::uint64_t>(status->st_size)}});
    if (::unlink(path.c_str()) < 0) throw_file_error("remove", path);
  }
  unsynced_directories_.insert(get_parent_path(destination));
  return destination;
}

void RemovedFiles::sync_moved_entries() {
  std::ranges::for_each(std::exchange(unsynced_directories_, {}), sync_directory);
}

void RemovedFiles::drop_entry(std::string destination) {
  ::unlink(destination.c_str());
  do {
    destination = get_parent_path(destination);
  } while (::rmdir(destination.c_str()) == 0 && destination != directory_);
  if (!find_status(directory_)) directory_.clear();
}

void RemovedFiles::copy_ranges(const std::string& path, const File& file, const std::vector<ByteRange>& ranges) {
  const std::uint64_t size = file.read_status().st_size;
  std::unique_lock lock(mutex_);
  const bool is_whole = size <= kMaxWholeCopySize && whole_copy_byte_count_ + size <= kMaxTotalWholeCopySize;
  if (is_whole) whole_copy_byte_count_ += size;
  const File copy = create_copy(prepare_destination(is_whole ? path : path + ".removed-ranges"));
  lock.unlock();
  write_copy(copy, file, is_whole ? std::vector<ByteRange>{{0, size}} : ranges);
}

// One path can lose both an entry and bytes of the file that returns to it.
std::string RemovedFiles::prepare_destination(const std::string& path) {
  for (std::uint32_t number = 0; directory_.empty(); ++number) {
    const std::string directory = root_.get_path(kRemovedPrefix, {generation_, number});
    if (!find_status(directory)) directory_ = directory;
  }
  const std::string base = get_parent_path(root_.get_path());
  const bool is_below_base = base != "/" && is_in_directory(path.c_str(), base.c_str());
  const std::filesystem::path relative_path = path.substr(is_below_base ? base.size() + 1 : 1);
  std::string destination = directory_;
  for (const std::filesystem::path& name : relative_path.parent_path()) {
    destination.append("/").append(name);
    for (std::optional<struct stat> status; (status = find_status(destination)) && !S_ISDIR(status->st_mode);)
      destination += '~';
  }
  destination.append("/").append(relative_path.filename());
  while (find_status(destination)) destination += '~';
  create_directories(get_parent_path(destination));
  return destination;
}

}  // namespace libra::file_journal
