#include "storage/file_tree_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <set>
#include <thread>

#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

// Programs also find their newest file by its status change time, which cannot be set and advances only with the
// kernel's tick, of at most 10 ms. So this many of the newest files, and as many directories, get strictly ascending
// ones.
constexpr std::size_t kOrderedFileCount = 16;
constexpr int kMaxTickMilliseconds = 10;

// Paths are relative to the directory's descriptor, so they fit in PATH_MAX wherever the directory is.
class FileTreeWriter {
 public:
  FileTreeWriter(ShardReader& shard, const std::string& directory, const FileUses& uses, UnsavedData unsaved_data)
      : shard_(shard),
        files_(shard.get_manifest().files),
        directory_(directory),
        unsaved_data_(unsaved_data),
        root_(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    if (!root_) throw_file_error("open", directory);
    set_permissions(".", kPrivateDirectoryMode);
    retained_files_ = select_retained_files(directory, files_, uses);
    for (const auto& [path, file] : retained_files_) {
      if (!file.entry_path.empty()) retained_names_[file.entry_path] = path;
    }
  }

  void write_tree() {
    remove_entries("");
    shard_.seek_to_files();
    for (const auto& [path, entry] : files_) create_entry(path, entry);
    // A directory's permissions can deny access to its entries, so it follows them.
    for (auto file = files_.end(); file != files_.begin();) {
      const auto& [path, entry] = *--file;
      set_time(path, entry.modification_time);
      if (entry.type == FileType::kDirectory) set_permissions(path, entry.permissions);
    }
    order_change_times();
    set_time(".", shard_.get_manifest().directory_time);
  }

 private:
  void check_result(ssize_t result, const char* verb, const std::string& path) const {
    if (result >= 0) return;
    const int error_number = errno;
    const std::string full_path = join_path(directory_, path);
    errno = error_number;
    throw_file_error(verb, full_path);
  }

  struct stat read_status(const std::string& path) const {
    struct stat status {};
    check_result(::fstatat(root_.get(), path.c_str(), &status, AT_SYMLINK_NOFOLLOW), "read", path);
    return status;
  }

  // A directory may be the program's working directory, or hold a retained file.
  bool is_reusable_directory(const std::string& path) const {
    const auto entry = files_.find(path);
    if (entry != files_.end()) return entry->second.type == FileType::kDirectory && S_ISDIR(read_status(path).st_mode);
    const auto file = retained_files_.lower_bound(path + '/');
    return file != retained_files_.end() && file->first.starts_with(path + '/');
  }

  // `prefix` is the path of a subdirectory with a final slash, or empty.
  void remove_entries(const std::string& prefix) {
    PosixDisk disk;
    for (const std::string& name : disk.list_directory(join_path(directory_, prefix))) {
      const std::string path = prefix + name;
      if (const auto file = retained_files_.find(path); file != retained_files_.end()) {
        if (file->second.entry_path.empty() && unsaved_data_ == UnsavedData::kDiscard)
          discard_data(path, file->second.use);
      } else if (is_reusable_directory(path)) {
        reused_directories_.insert(path);
        set_permissions(path, S_IRWXU);
        remove_entries(path + '/');
      } else {
        disk.remove_path(join_path(directory_, path));
      }
    }
  }

  // An access to a mapping beyond the end of its file would raise SIGBUS.
  void discard_data(const std::string& path, const FileUse& use) const {
    const struct stat status = read_status(path);
    const std::uint64_t byte_count = use.is_mapped ? status.st_size : 0;
    close_written_file(open_retained_file(path, {.byte_count = byte_count, .holes = {{0, byte_count}}}),
                       join_path(directory_, path));
    set_permissions(path, status.st_mode & ACCESSPERMS);
  }

  // Gives the file the size and the holes of `entry`. A truncation to 0 would drop the pages of private mappings.
  FileDescriptor open_retained_file(const std::string& path, const FileEntry& entry) const {
    set_permissions(path, kPrivateFileMode);
    FileDescriptor file = open_for_writing(path, 0);
    const std::uint64_t old_size = read_status(path).st_size;
    check_result(TEMP_FAILURE_RETRY(::ftruncate(file.get(), entry.byte_count)), "write", path);
    for (const auto& [offset, byte_count] : entry.holes) {
      const std::uint64_t end = std::min(offset + byte_count, old_size);
      if (end <= offset ||
          ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, end - offset) == 0)
        continue;
      const Bytes zeros(std::min<std::uint64_t>(end - offset, kMiB));
      for (std::uint64_t index = offset; index < end; index += zeros.size())
        write_bytes(file, path, index, ByteView(zeros).first(std::min<std::uint64_t>(zeros.size(), end - index)));
    }
    return file;
  }

  void write_bytes(const FileDescriptor& file, const std::string& path, std::uint64_t offset, ByteView bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(file.get(), bytes.data(), bytes.size(), offset));
      check_result(count, "write", path);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  FileDescriptor open_for_writing(const std::string& path, int flags) const {
    FileDescriptor file(
        ::openat(root_.get(), path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC | flags, kPrivateFileMode));
    check_result(file.get(), "create", path);
    return file;
  }

  // Each call fails if the name exists, as it can on a file system that ignores case.
  void create_entry(const std::string& path, const FileEntry& entry) {
    switch (entry.type) {
      case FileType::kRegular:
        return write_regular_file(path, entry);
      case FileType::kDirectory:
        if (reused_directories_.contains(path)) return;
        return check_result(::mkdirat(root_.get(), path.c_str(), kPrivateDirectoryMode), "create", path);
      case FileType::kSymbolicLink:
        return create_symbolic_link(path, entry.link_target);
      case FileType::kRebasedLink:
        return create_symbolic_link(path, directory_ + entry.link_target);
      case FileType::kHardLink:
        if (retained_files_.contains(path)) return;
        return create_hard_link(path, entry.link_target);
    }
  }

  void create_hard_link(const std::string& path, const std::string& target) const {
    check_result(::linkat(root_.get(), target.c_str(), root_.get(), path.c_str(), 0), "create", path);
  }

  void create_symbolic_link(const std::string& path, const std::string& target) const {
    check_result(::symlinkat(target.c_str(), root_.get(), path.c_str()), "create", path);
  }

  void write_regular_file(const std::string& path, const FileEntry& entry) {
    const auto retained_name = retained_names_.find(path);
    const bool is_retained = retained_name != retained_names_.end();
    if (is_retained && retained_name->second != path) create_hard_link(path, retained_name->second);
    FileDescriptor file = is_retained ? open_retained_file(path, entry) : open_for_writing(path, O_CREAT | O_EXCL);
    shard_.read_file(entry, [&](std::uint64_t offset, ByteView bytes) { write_bytes(file, path, offset, bytes); });
    if (!entry.holes.empty())
      check_result(TEMP_FAILURE_RETRY(::ftruncate(file.get(), entry.byte_count)), "write", path);
    close_written_file(std::move(file), join_path(directory_, path));
    set_permissions(path, entry.permissions);
  }

  // The set-group-ID bit that a directory has inherited decides whose quota its files use, so it stays.
  void set_permissions(const std::string& path, mode_t permissions) const {
    const mode_t mode = read_status(path).st_mode;
    const mode_t inherited_bits = S_ISDIR(mode) ? mode & S_ISGID : 0;
    check_result(::fchmodat(root_.get(), path.c_str(), permissions | inherited_bits, 0), "set the permissions of",
                 path);
  }

  void set_time(const std::string& path, const std::optional<FileTime>& time) const {
    if (!time) return;
    const timespec times[] = {{0, UTIME_OMIT}, {time->seconds, time->nanoseconds}};
    check_result(::utimensat(root_.get(), path.c_str(), times, AT_SYMLINK_NOFOLLOW), "set the time of", path);
  }

  void order_change_times() const {
    std::vector<std::pair<FileTime, const std::string*>> entries;
    for (const auto& [path, entry] : files_) {
      if (entry.modification_time) entries.emplace_back(*entry.modification_time, &path);
    }
    std::ranges::sort(entries);
    const auto is_directory = [&](const auto& entry) { return files_.at(*entry.second).type == FileType::kDirectory; };
    std::size_t directory_count = std::ranges::count_if(entries, is_directory);
    std::size_t file_count = entries.size() - directory_count;
    FileTime change_time;
    for (const auto& entry : entries) {
      if ((is_directory(entry) ? directory_count : file_count)-- > kOrderedFileCount) continue;
      // The permissions of a parent may deny the access by now.
      capture_failure([&] { change_time = set_time_after(*entry.second, entry.first, change_time); });
    }
  }

  // Returns the new status change time, which exceeds `earlier_change_time` if the file system's resolution allows.
  FileTime set_time_after(const std::string& path, FileTime time, FileTime earlier_change_time) const {
    for (int retry_count = 0;; ++retry_count) {
      set_time(path, time);
      const FileTime change_time = FileTime::from_timespec(read_status(path).st_ctim);
      if (change_time > earlier_change_time || retry_count > kMaxTickMilliseconds) return change_time;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  ShardReader& shard_;
  const FileEntries& files_;
  const std::string& directory_;
  const UnsavedData unsaved_data_;
  FileDescriptor root_;
  RetainedFiles retained_files_;
  std::map<std::string, std::string> retained_names_;  // by entry_path
  std::set<std::string> reused_directories_;
};

}  // namespace

void write_file_tree(ShardReader& shard, const std::string& directory, const FileUses& uses, UnsavedData unsaved_data) {
  FileTreeWriter(shard, directory, uses, unsaved_data).write_tree();
}

}  // namespace libra::storage
