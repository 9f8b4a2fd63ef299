#include "checkpoint/file_capture.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "checkpoint/file_holes.h"
#include "checkpoint/file_references.h"
#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

using storage::FileEntry;
using storage::FileTime;
using storage::FileType;

std::string read_link(const std::string& path) {
  std::string target(PATH_MAX, '\0');
  const ssize_t length = ::readlink(path.c_str(), target.data(), target.size());
  if (length < 0) storage::throw_file_error("read", path);
  return target.substr(0, length);
}

// Removes the first component other than "." from an absolute path, and returns it. It is empty at the end.
std::string_view take_component(std::string_view& path) {
  while (!path.empty()) {
    const std::string_view component = path.substr(1, path.find('/', 1) - 1);
    path.remove_prefix(1 + component.size());
    if (!component.empty() && component != ".") return component;
  }
  return {};
}

// Returns what follows `directory` in `target`. It compares text, since a target may be on a server that hangs.
std::optional<std::string_view> strip_directory(std::string_view target, std::string_view directory) {
  if (!target.starts_with('/')) return std::nullopt;
  for (std::string_view component; !(component = take_component(directory)).empty();) {
    if (take_component(target) != component) return std::nullopt;
  }
  return target;
}

class FileTreeLister {
 public:
  FileTreeLister(const std::string& directory, std::vector<std::string> aliases)
      : directory_(directory), absolute_paths_(std::move(aliases)) {
    absolute_paths_.push_back(directory);
    std::error_code code;
    const std::filesystem::path canonical_path = std::filesystem::canonical(directory, code);
    if (!code) absolute_paths_.push_back(canonical_path);
  }

  // In the manifest's order, so that a hard link follows its target.
  storage::FileEntries list_entries() {
    collect_statuses("");
    storage::FileEntries files;
    for (const auto& [path, status] : statuses_) files[path] = create_entry(path, status);
    return files;
  }

 private:
  // `prefix` is the relative path of a subdirectory with a final slash, or empty.
  void collect_statuses(const std::string& prefix) {
    for (const std::string& name : storage::PosixDisk().list_directory(storage::join_path(directory_, prefix))) {
      if (is_deleted_nfs_file(name)) continue;
      const std::string full_path = storage::join_path(directory_, prefix + name);
      struct stat& status = statuses_[prefix + name];
      if (::lstat(full_path.c_str(), &status) < 0) storage::throw_file_error("read", full_path);
      if (S_ISDIR(status.st_mode)) collect_statuses(prefix + name + '/');
    }
  }

  FileEntry create_entry(const std::string& path, const struct stat& status) {
    const mode_t permissions =
        status.st_mode &
        storage::get_permission_mask(S_ISDIR(status.st_mode) ? FileType::kDirectory : FileType::kRegular);
    const FileTime time = FileTime::from_timespec(status.st_mtim);
    if (S_ISDIR(status.st_mode)) return {FileType::kDirectory, permissions, 0, time};
    if (status.st_nlink > 1) {
      const auto [first, is_first] = first_paths_.try_emplace({status.st_dev, status.st_ino}, path);
      if (!is_first) return {.type = FileType::kHardLink, .link_target = first->second};
    }
    const std::string full_path = storage::join_path(directory_, path);
    if (S_ISLNK(status.st_mode)) return create_link_entry(read_link(full_path), time);
    if (!S_ISREG(status.st_mode))
      throw_error(ErrorClass::kIo, "{} is not a regular file, a directory or a symbolic link", full_path);
    return {FileType::kRegular, permissions, static_cast<std::uint64_t>(status.st_size), time,
            find_holes(full_path, status)};
  }

  FileEntry create_link_entry(const std::string& target, FileTime time) const {
    for (const std::string& directory : absolute_paths_) {
      if (const std::optional<std::string_view> suffix = strip_directory(target, directory))
        return {.type = FileType::kRebasedLink, .modification_time = time, .link_target = std::string(*suffix)};
    }
    return {.type = FileType::kSymbolicLink, .modification_time = time, .link_target = target};
  }

  const std::string& directory_;
  std::vector<std::string> absolute_paths_;
  std::map<std::string, struct stat> statuses_;
  std::map<std::pair<dev_t, ino_t>, std::string> first_paths_;  // of the inodes with several names
};

struct stat read_status(int descriptor, const std::string& path) {
  struct stat status {};
  if (::fstat(descriptor, &status) < 0) storage::throw_file_error("read", path);
  return status;
}

bool has_bytes_at(const storage::ReadableFile& file, std::uint64_t offset, ByteView expected) {
  constexpr std::size_t kChunkSize = 256 * kKiB;
  Bytes buffer(std::min(kChunkSize, expected.size()));
  for (std::size_t index = 0; index < expected.size(); index += kChunkSize) {
    const MutableByteView chunk(buffer.data(), std::min(kChunkSize, expected.size() - index));
    file.read_bytes(offset + index, chunk);
    if (std::memcmp(chunk.data(), expected.data() + index, chunk.size()) != 0) return false;
  }
  return true;
}

// A write sets the modification time at its start, and a read can overtake it. This seek takes the inode's lock.
void wait_for_active_writes(int descriptor) { ::lseek(descriptor, 0, SEEK_DATA); }

// The reads are cached because the next save reads the file again, while the program waits. A file that is open for
// writing is read twice, since a store through a mapping, or a write within one tick, leaves its time unchanged.
void copy_regular_file(const std::string& path, const FileEntry& entry, const storage::FileUses& uses,
                       MutableByteView& output) {
  FileDescriptor descriptor = storage::open_regular_file(path);
  const int descriptor_number = descriptor.get();
  const auto file = storage::adopt_file(std::move(descriptor), path, storage::ReadMode::kCached);
  bool is_unchanged = true;
  const storage::Outcome failure = storage::capture_failure([&] {
    ByteView copy = output;
    wait_for_active_writes(descriptor_number);
    for (const auto& [offset, byte_count] : entry.list_data_ranges())
      file->read_bytes(offset, std::exchange(output, output.subspan(byte_count)).first(byte_count));
    const auto use = uses.find(read_status(descriptor_number, path).st_ino);
    if (use == uses.end() || !use->second.is_written) return;
    wait_for_active_writes(descriptor_number);
    for (const auto& [offset, byte_count] : entry.list_data_ranges())
      is_unchanged &= has_bytes_at(*file, offset, codec::read_bytes(copy, byte_count));
  });
  const struct stat status = read_status(descriptor_number, path);
  if (static_cast<std::uint64_t>(status.st_size) != entry.byte_count) {
    throw_error(ErrorClass::kIo, "{} changed its size from {} to {} bytes during the save", path, entry.byte_count,
                status.st_size);
  }
  if (!is_unchanged || FileTime::from_timespec(status.st_mtim) != entry.modification_time)
    throw_error(ErrorClass::kIo, "{} was written during the save", path);
  if (failure) throw failure->convert_to_error();
}

// Removes the range from the holes of `entry`.
void add_data_range(FileEntry& entry, std::uint64_t begin_offset, std::uint64_t end_offset) {
  for (const auto& [offset, byte_count] : std::exchange(entry.holes, {})) {
    if (offset < begin_offset) entry.holes.push_back({offset, std::min(byte_count, begin_offset - offset)});
    const std::uint64_t tail_offset = std::max(offset, end_offset);
    if (tail_offset < offset + byte_count) entry.holes.push_back({tail_offset, offset + byte_count - tail_offset});
  }
}

void add_pending_write(FileEntry& entry, const PendingWrite& write) {
  const std::uint64_t end_offset = write.offset + write.bytes.size();
  if (write.offset > entry.byte_count) entry.holes.push_back({entry.byte_count, write.offset - entry.byte_count});
  entry.byte_count = std::max(entry.byte_count, end_offset);
  add_data_range(entry, write.offset, end_offset);
}

// Each write lies within one data range of `entry`, and the writes cover all data beyond the end of the file.
void copy_with_pending_writes(const std::string& path, const FileEntry& entry, const PendingFile& file,
                              const storage::FileUses& uses, MutableByteView& output) {
  const auto get_output_index = [&](std::uint64_t file_offset) {
    std::uint64_t index = file_offset;
    for (const auto& [offset, byte_count] : entry.holes) index -= offset < file_offset ? byte_count : 0;
    return index;
  };
  FileEntry written_part = entry;
  add_data_range(written_part, file.file_size, std::exchange(written_part.byte_count, file.file_size));
  MutableByteView written_output = output;
  copy_regular_file(path, written_part, uses, written_output);
  for (const PendingWrite& write : file.writes)
    std::ranges::copy(write.bytes, output.subspan(get_output_index(write.offset)).begin());
  output = output.subspan(get_output_index(entry.byte_count));
}

bool has_identical_data(const std::string& path, const FileEntry& entry, storage::ShardReader& shard) {
  const auto file = storage::adopt_file(storage::open_regular_file(path), path, storage::ReadMode::kCached);
  bool is_identical = true;
  shard.read_file(entry, [&](std::uint64_t offset, ByteView expected) {
    is_identical = is_identical && has_bytes_at(*file, offset, expected);
  });
  return is_identical;
}

}  // namespace

void list_file_tree(const std::string& directory, const std::vector<std::string>& aliases,
                    storage::ShardManifest& manifest) {
  manifest.files = FileTreeLister(directory, aliases).list_entries();
  // Last, because the listing of a deleted directory is empty.
  struct stat status {};
  if (::stat(storage::join_path(directory, ".").c_str(), &status) < 0) storage::throw_file_error("read", directory);
  manifest.directory_time = FileTime::from_timespec(status.st_mtim);
}

// The path of a descriptor may be a name that has been unlinked, so it compares inodes.
PendingWrites add_pending_writes(const std::string& directory, PendingFiles pending_files,
                                 storage::FileEntries& files) {
  PendingWrites added_writes;
  for (auto& [path, entry] : files) {
    if (pending_files.empty() || entry.type != FileType::kRegular) continue;
    const std::string full_path = storage::join_path(directory, path);
    struct stat status {};
    if (::lstat(full_path.c_str(), &status) < 0) storage::throw_file_error("read", full_path);
    auto node = pending_files.extract(status.st_ino);
    if (!node) continue;
    PendingFile& file = node.mapped();
    if (entry.byte_count != file.file_size || entry.modification_time != file.modification_time)
      throw_error(ErrorClass::kIo, "{} was written during the save", full_path);
    for (const PendingWrite& write : file.writes) add_pending_write(entry, write);
    added_writes[path] = std::move(file);
  }
  return added_writes;
}

void copy_file_data(const std::string& directory, const storage::FileEntries& files, MutableByteView output,
                    const storage::FileUses& uses, const PendingWrites& pending_writes) {
  for (const auto& [path, entry] : files) {
    if (const auto write = pending_writes.find(path); write != pending_writes.end()) {
      copy_with_pending_writes(storage::join_path(directory, path), entry, write->second, uses, output);
    } else if (entry.type == FileType::kRegular) {
      copy_regular_file(storage::join_path(directory, path), entry, uses, output);
    }
  }
}

// A file that cannot be read counts as different. An error of the shard recurs when the caller writes the files.
bool has_identical_files(const std::string& directory, storage::ShardReader& shard) {
  const storage::ShardManifest& expected = shard.get_manifest();
  storage::ShardManifest actual;
  if (storage::capture_failure([&] { list_file_tree(directory, {}, actual); })) return false;
  if (actual.files != expected.files || actual.directory_time != expected.directory_time) return false;
  shard.seek_to_files();
  return std::ranges::all_of(expected.files, [&](const auto& file) {
    if (file.second.type != FileType::kRegular) return true;
    bool is_identical = false;
    const std::string path = storage::join_path(directory, file.first);
    storage::capture_failure([&] { is_identical = has_identical_data(path, file.second, shard); });
    return is_identical;
  });
}

}  // namespace libra
