#include "storage/file_snapshots.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cstring>

#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr std::size_t kBlockSize = 256 * kKiB;
// The free space that a snapshot needs: for itself, for the shard, and for its fragments.
constexpr std::uint64_t kSpaceFactor = 4;
constexpr std::uint64_t kLargeGrowthSize = 64 * kMiB;

std::uint64_t sum_file_sizes(const std::string& directory) {
  std::uint64_t byte_count = 0;
  for (const std::string& name : PosixDisk().list_directory(directory)) {
    if (struct stat status{}; ::stat(join_path(directory, name).c_str(), &status) == 0) byte_count += status.st_size;
  }
  return byte_count;
}

// A node may have more snapshots than descriptors.
class SnapshotFile final : public ReadableFile {
 public:
  explicit SnapshotFile(const SnapshotInsertion& snapshot) : path_(snapshot.path), byte_count_(snapshot.byte_count) {}

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return byte_count_; }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override {
    adopt_file(open_regular_file(path_), path_, ReadMode::kCached)->read_bytes(offset, destination);
  }

 private:
  std::string path_;
  std::uint64_t byte_count_;
};

}  // namespace

std::string FileSnapshots::get_snapshot_path(const HostFile& file) const {
  const auto& [file_system_id, inode, birth_time] = file.identity;
  return join_path(directory_,
                   format_text("{:x}-{}-{}-{}", file_system_id, inode, birth_time.seconds, birth_time.nanoseconds));
}

FileSnapshots::Status FileSnapshots::update_snapshot(const std::string& path, const HostFile& file) {
  const std::string snapshot_path = get_snapshot_path(file);
  if (directory_.empty() || refused_paths_.contains(snapshot_path)) return Status::kRefused;
  if (!snapshots_.contains(snapshot_path)) {
    ::mkdir(directory_.c_str(), kPrivateDirectoryMode);
    if (!FileDescriptor(::open(snapshot_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateFileMode)))
      return errno == EEXIST ? Status::kOwnedByOtherRank : Status::kRefused;
  }
  Snapshot& snapshot = snapshots_[snapshot_path];
  const bool is_current = !changed_paths_.contains(path) && snapshot.source_path == path &&
                          snapshot.entry == file.entry && ::access(snapshot_path.c_str(), R_OK) == 0;
  const Outcome failure = capture_failure([&] {
    if (!is_current) copy_file(path, file.entry.byte_count, snapshot_path);
  });
  if (!failure) {
    snapshot = {path, file.entry};
    return Status::kCurrent;
  }
  if (failure->error_class == ErrorClass::kNoSpace) refused_paths_.insert(snapshot_path);
  snapshots_.erase(snapshot_path);
  ::unlink(snapshot_path.c_str());
  return Status::kRefused;
}

void FileSnapshots::finish_updates() {
  changed_paths_.clear();
  node_byte_count_.reset();
  for (auto entry = snapshots_.begin(); entry != snapshots_.end();) {
    const bool is_used = std::exchange(entry->second.is_used, false);
    if (!is_used) ::unlink(entry->first.c_str());
    entry = is_used ? std::next(entry) : snapshots_.erase(entry);
  }
}

// The size is set first, so that other ranks count it.
void FileSnapshots::copy_file(const std::string& source_path, std::uint64_t byte_count, const std::string& path) {
  if (byte_count > kMaxSnapshotByteCount) throw_error(ErrorClass::kNoSpace, "{} is too large", source_path);
  FileDescriptor output(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!output) throw_file_error("open", path);
  const auto source = adopt_file(open_regular_file(source_path), source_path, ReadMode::kCached);
  const auto previous = adopt_file(open_regular_file(path), path, ReadMode::kCached);
  const std::uint64_t previous_size = previous->get_byte_count();
  if (::ftruncate(output.get(), static_cast<off_t>(byte_count)) < 0) throw_file_error("extend", path);
  if (byte_count > previous_size) check_has_room(byte_count - previous_size);
  Bytes block, previous_block;
  for (std::uint64_t offset = 0; offset < byte_count; offset += block.size()) {
    block.resize(std::min<std::uint64_t>(kBlockSize, byte_count - offset));
    source->read_bytes(offset, block);
    if (offset + block.size() <= previous_size) {
      previous_block.resize(block.size());
      previous->read_bytes(offset, previous_block);
      if (std::memcmp(block.data(), previous_block.data(), block.size()) == 0) continue;
    }
    errno = ENOSPC;  // of a short write
    if (TEMP_FAILURE_RETRY(::pwrite(output.get(), block.data(), block.size(), static_cast<off_t>(offset))) !=
        std::ssize(block))
      throw_file_error("write", path);
  }
  close_written_file(std::move(output), path);
}

// Other ranks add snapshots at the same time, but a listing for each small file would take quadratic time.
void FileSnapshots::check_has_room(std::uint64_t added_byte_count) {
  const bool should_list = !node_byte_count_ || added_byte_count >= kLargeGrowthSize;
  const std::uint64_t byte_count = should_list ? sum_file_sizes(directory_) : *node_byte_count_ + added_byte_count;
  struct statvfs status {};
  if (::statvfs(directory_.c_str(), &status) < 0) throw_file_error("read", directory_);
  if (byte_count > kMaxSnapshotByteCount || kSpaceFactor * byte_count > status.f_bavail * status.f_frsize)
    throw_error(ErrorClass::kNoSpace, "{} has no room for snapshots of {} bytes", directory_, byte_count);
  node_byte_count_ = byte_count;
}

FilePart insert_snapshots(const FilePart& bytes, const std::vector<SnapshotInsertion>& insertions) {
  if (insertions.empty()) return bytes;
  std::vector<FilePart> parts;
  std::uint64_t start = 0;
  for (const SnapshotInsertion& insertion : insertions) {
    parts.push_back({bytes.file, bytes.offset + start, insertion.offset - start});
    parts.push_back({std::make_shared<SnapshotFile>(insertion), 0, insertion.byte_count});
    start = insertion.offset;
  }
  parts.push_back({bytes.file, bytes.offset + start, bytes.byte_count - start});
  return compose_parts(bytes.file->get_path(), std::move(parts));
}

}  // namespace libra::storage
