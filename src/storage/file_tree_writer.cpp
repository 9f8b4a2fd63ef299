#include "storage/file_tree_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <thread>

#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

// Programs also find their newest file by its status change time, which cannot be set and advances only with the
// kernel's tick, of at most 10 ms. So this many of the newest files get strictly ascending ones.
constexpr std::size_t kOrderedFileCount = 16;
constexpr int kMaxTickMilliseconds = 10;

// Paths are relative to the directory's descriptor, so they fit in PATH_MAX wherever the directory is.
class FileTreeWriter {
 public:
  FileTreeWriter(ShardReader& shard, const std::string& directory, const std::set<std::string>& open_paths)
      : shard_(shard),
        files_(shard.get_manifest().files),
        directory_(directory),
        open_paths_(open_paths),
        root_(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    if (!root_) throw_file_error("open", directory);
  }

  void write_tree() {
    set_permissions(".", kPrivateDirectoryMode);
    remove_entries("");
    shard_.seek_to_files();
    for (const auto& [path, entry] : files_) create_entry(path, entry);
    set_file_times();
    // A directory's permissions can deny access to its entries, so it follows them.
    for (auto file = files_.end(); file != files_.begin();) {
      const auto& [path, entry] = *--file;
      if (entry.type != FileType::kDirectory) continue;
      set_time(path, entry.modification_time);
      set_permissions(path, entry.permissions);
    }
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

  // A directory may be the program's working directory. A file with several names may have one outside.
  bool is_reusable(const std::string& path) const {
    const auto entry = files_.find(path);
    if (entry == files_.end()) return false;
    const struct stat status = read_status(path);
    if (entry->second.type == FileType::kDirectory) return S_ISDIR(status.st_mode);
    return entry->second.type == FileType::kRegular && S_ISREG(status.st_mode) && status.st_nlink == 1 &&
           open_paths_.contains(path);
  }

  // `prefix` is the path of a subdirectory with a final slash, or empty.
  void remove_entries(const std::string& prefix) {
    PosixDisk disk;
    for (const std::string& name : disk.list_directory(join_path(directory_, prefix))) {
      const std::string path = prefix + name;
      if (!is_reusable(path)) {
        disk.remove_path(join_path(directory_, path));
        continue;
      }
      reused_paths_.insert(path);
      set_permissions(path, S_IRWXU);
      if (files_.at(path).type == FileType::kDirectory) remove_entries(path + '/');
    }
  }

  // Each call fails if the name exists, as it can on a file system that ignores case.
  void create_entry(const std::string& path, const FileEntry& entry) {
    switch (entry.type) {
      case FileType::kRegular:
        return write_regular_file(path, entry);
      case FileType::kDirectory:
        if (reused_paths_.contains(path)) return;
        return check_result(::mkdirat(root_.get(), path.c_str(), kPrivateDirectoryMode), "create", path);
      case FileType::kSymbolicLink:
        return create_symbolic_link(path, entry.link_target);
      case FileType::kRebasedLink:
        return create_symbolic_link(path, directory_ + entry.link_target);
      case FileType::kHardLink:
        return check_result(::linkat(root_.get(), entry.link_target.c_str(), root_.get(), path.c_str(), 0), "create",
                            path);
    }
  }

  void create_symbolic_link(const std::string& path, const std::string& target) const {
    check_result(::symlinkat(target.c_str(), root_.get(), path.c_str()), "create", path);
  }

  void write_regular_file(const std::string& path, const FileEntry& entry) {
    const int flags = O_WRONLY | O_NOFOLLOW | O_CLOEXEC | (reused_paths_.contains(path) ? O_TRUNC : O_CREAT | O_EXCL);
    FileDescriptor file(::openat(root_.get(), path.c_str(), flags, kPrivateFileMode));
    check_result(file.get(), "create", path);
    shard_.read_file(entry, [&](std::uint64_t offset, ByteView bytes) {
      while (!bytes.empty()) {
        const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(file.get(), bytes.data(), bytes.size(), offset));
        check_result(count, "write", path);
        offset += count;
        bytes = bytes.subspan(count);
      }
    });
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

  void set_file_times() const {
    std::vector<std::pair<FileTime, const std::string*>> files;
    for (const auto& [path, entry] : files_) {
      if (entry.modification_time && entry.type != FileType::kDirectory)
        files.emplace_back(*entry.modification_time, &path);
    }
    std::ranges::sort(files);
    FileTime change_time;
    for (std::size_t index = 0; index < files.size(); ++index) {
      const bool is_ordered = files.size() - index <= kOrderedFileCount;
      change_time = set_time_after(*files[index].second, files[index].first, is_ordered ? change_time : FileTime());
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
  const std::set<std::string>& open_paths_;
  FileDescriptor root_;
  std::set<std::string> reused_paths_;
};

}  // namespace

void write_file_tree(ShardReader& shard, const std::string& directory, const std::set<std::string>& open_paths) {
  FileTreeWriter(shard, directory, open_paths).write_tree();
}

}  // namespace libra::storage
