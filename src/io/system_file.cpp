#include "io/system_file.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstring>
#include <filesystem>

#include "datatype/typed_buffer.h"
#include "image/freeze_hold.h"

namespace libra::io {
namespace {

constexpr long kZfsMagic = 0x2fc12fc1;
// MADV_POPULATE_WRITE, from Linux 5.14.
constexpr int kPopulateWriteAdvice = 23;
// A mapping costs as much as this many writes, and as much as one more for each kStoredSizePerWrite bytes.
constexpr std::int64_t kWritesPerMapping = 32;
constexpr std::int64_t kStoredSizePerWrite = 2 * kKiB;
// ext4 reserves space block by block during a write, which takes a third of its time, unless the range is allocated.
constexpr std::int64_t kMinAllocatedSize = 512 * kKiB;

ErrorClass classify_errno(int error_number) {
  switch (error_number) {
    case EACCES:
    case EPERM:
      return ErrorClass::kAccess;
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTDIR:
      return ErrorClass::kBadFile;
    case EEXIST:
      return ErrorClass::kFileExists;
    case EBUSY:
    case ETXTBSY:
      return ErrorClass::kFileInUse;
    case ENOSPC:
      return ErrorClass::kNoSpace;
    case ENOENT:
      return ErrorClass::kNoSuchFile;
    case EDQUOT:
      return ErrorClass::kQuota;
    case EROFS:
      return ErrorClass::kReadOnly;
    default:
      return ErrorClass::kIo;
  }
}

[[noreturn]] void throw_file_error(int rank, std::string_view action, const std::string& path, int error_number) {
  throw_error(classify_errno(error_number), "rank {} cannot {} '{:.300}': {}", rank, action, path,
              std::strerror(error_number));
}

FileSystemKind classify_file_system(long magic) {
  switch (magic) {
    case BTRFS_SUPER_MAGIC:
    case EXT4_SUPER_MAGIC:
    case F2FS_SUPER_MAGIC:
    case OVERLAYFS_SUPER_MAGIC:
    case RAMFS_MAGIC:
    case TMPFS_MAGIC:
    case XFS_SUPER_MAGIC:
    case kZfsMagic:
      return FileSystemKind::kLocal;
    case NFS_SUPER_MAGIC:
      return FileSystemKind::kNfs;
    default:
      return FileSystemKind::kParallel;
  }
}

// These overwrite in place, so a store to a page that has been writable once needs no more space, and cannot fail.
bool can_map_safely(long magic) {
  return magic == EXT4_SUPER_MAGIC || magic == XFS_SUPER_MAGIC || magic == TMPFS_MAGIC ||
         magic == OVERLAYFS_SUPER_MAGIC;
}

int convert_to_open_flags(int access_mode) {
  int flags = O_CLOEXEC | O_NOCTTY;
  if ((access_mode & kModeReadOnly) == 0) flags |= (access_mode & kModeWriteOnly) != 0 ? O_WRONLY : O_RDWR;
  if ((access_mode & kModeCreate) != 0) flags |= (access_mode & kModeExclusive) != 0 ? O_CREAT | O_EXCL : O_CREAT;
  return flags;
}

template <typename Function>
auto retry_interrupted(const Function& function) {
  auto result = function();
  while (result < 0 && errno == EINTR) result = function();
  return result;
}

// An NFS client remembers that a name does not exist until it opens the directory again.
void revalidate_directory(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  if (DIR* const stream = ::opendir(directory.empty() ? "." : directory.c_str())) ::closedir(stream);
}

}  // namespace

void SystemFile::throw_errno(const char* action) const { throw_file_error(rank_, action, path_, errno); }

void SystemFile::open(int access_mode, int permissions, bool has_other_nodes) {
  // A mapping needs read access.
  const auto open_file = [&, flags = convert_to_open_flags(access_mode)] {
    const int descriptor =
        ::open(path_.c_str(), (flags & O_WRONLY) != 0 ? flags ^ O_WRONLY ^ O_RDWR : flags, permissions);
    return descriptor < 0 && errno == EACCES ? ::open(path_.c_str(), flags, permissions) : descriptor;
  };
  descriptor_.reset(retry_interrupted(open_file));
  if (!descriptor_ && errno == ENOENT && has_other_nodes) {
    revalidate_directory(path_);
    descriptor_.reset(retry_interrupted(open_file));
  }
  if (!descriptor_) throw_errno("open");
  inspect_file_system(access_mode, has_other_nodes);
}

void SystemFile::inspect_file_system(int access_mode, bool has_other_nodes) {
  struct stat status {};
  struct statfs file_system {};
  if (::fstat(descriptor_.get(), &status) < 0 || ::fstatfs(descriptor_.get(), &file_system) < 0) throw_errno("inspect");
  if (S_ISDIR(status.st_mode)) throw_file_error(rank_, "open", path_, EISDIR);
  kind_ = classify_file_system(file_system.f_type);
  can_map_ = S_ISREG(status.st_mode) && can_map_safely(file_system.f_type);
  gains_from_allocation_ = S_ISREG(status.st_mode) && file_system.f_type == EXT4_SUPER_MAGIC;
  block_size_ = status.st_blksize;
  // An NFS client serves stale pages, and writes a cached page back whole, over the bytes of other clients. Direct I/O
  // bypasses that cache and, on NFS, needs no alignment.
  if (kind_ == FileSystemKind::kNfs && has_other_nodes && (access_mode & kModeReadOnly) == 0 &&
      ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT) < 0) {
    throw_errno("bypass the NFS client cache for");
  }
}

void SystemFile::close() {
  if (kind_ != FileSystemKind::kLocal || sync_error_) {
    sync();
  } else if (has_unsynced_changes_) {
    // The call returns the recorded write-back error of the whole file, and waits only for the given range.
    const int result = ::sync_file_range(descriptor_.get(), INT64_MAX - 1, 1, SYNC_FILE_RANGE_WAIT_BEFORE);
    if (result < 0 && (errno == EIO || errno == ENOSPC || errno == EDQUOT)) throw_errno("write back");
  }
  if (::close(descriptor_.release()) < 0 && errno != EINTR) throw_errno("close");
}

void SystemFile::write(std::int64_t offset, ByteView data) const {
  has_unsynced_changes_.store(true, std::memory_order_relaxed);
  // The write reports any error.
  if (gains_from_allocation_ && std::ssize(data) >= kMinAllocatedSize) {
    ::fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, offset, std::ssize(data));
  }
  while (!data.empty()) {
    const ssize_t size =
        retry_interrupted([&] { return ::pwrite(descriptor_.get(), data.data(), data.size(), offset); });
    if (size <= 0) {
      const int error_number = size < 0 ? errno : ENOSPC;
      throw_file_error(rank_, format_text("write {} bytes at offset {} of", data.size(), offset), path_, error_number);
    }
    offset += size;
    data = data.subspan(size);
  }
}

bool SystemFile::should_store(std::int64_t range_count, std::int64_t hull_size) const {
  return can_map_ && range_count > kWritesPerMapping + hull_size / kStoredSizePerWrite;
}

// The write extends the file. The advice allocates the pages' blocks, and fails where a store would raise SIGBUS.
bool SystemFile::try_store(ByteRange hull, std::byte last_byte, const std::function<void(std::byte*)>& store) const {
  write(hull.offset + hull.size - 1, view_bytes(last_byte));
  const std::int64_t offset = hull.offset - hull.offset % ::sysconf(_SC_PAGESIZE);
  const std::int64_t size = hull.offset + hull.size - offset;
  const FreezeHold hold;  // An image never contains the mapping.
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), offset);
  if (address == MAP_FAILED) return false;
  const bool is_writable = ::madvise(address, size, kPopulateWriteAdvice) == 0;
  if (is_writable) store(offset_address(address, -offset));
  ::munmap(address, size);
  return is_writable;
}

std::int64_t SystemFile::read(std::int64_t offset, MutableByteView data) const {
  std::int64_t total_size = 0;
  while (!data.empty()) {
    const ssize_t size =
        retry_interrupted([&] { return ::pread(descriptor_.get(), data.data(), data.size(), offset + total_size); });
    if (size == 0) break;
    if (const int error_number = errno; size < 0) {
      throw_file_error(rank_, format_text("read {} bytes at offset {} of", data.size(), offset + total_size), path_,
                       error_number);
    }
    total_size += size;
    data = data.subspan(size);
  }
  return total_size;
}

void SystemFile::sync() {
  if (sync_error_) throw Error(*sync_error_);
  try {
    // EINVAL means a special file, such as /dev/null, which has nothing to synchronize.
    if (has_unsynced_changes_.exchange(false) && retry_interrupted([&] { return ::fsync(descriptor_.get()); }) < 0 &&
        errno != EINVAL) {
      throw_errno("synchronize");
    }
  } catch (const Error& error) {
    sync_error_ = error;
    throw;
  }
  if (kind_ == FileSystemKind::kNfs) ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

std::int64_t SystemFile::get_size() const {
  struct statx extended_status {};
  if (kind_ == FileSystemKind::kNfs &&
      ::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &extended_status) == 0) {
    return static_cast<std::int64_t>(extended_status.stx_size);
  }
  struct stat status {};
  if (::fstat(descriptor_.get(), &status) < 0) throw_errno("read the size of");
  return status.st_size;
}

void SystemFile::set_size(std::int64_t size) const {
  has_unsynced_changes_ = true;
  if (retry_interrupted([&] { return ::ftruncate(descriptor_.get(), size); }) < 0) throw_errno("resize");
}

void SystemFile::preallocate(std::int64_t size) const {
  if (size == 0) return;
  if (retry_interrupted([&] { return ::fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, 0, size); }) < 0 &&
      errno != EOPNOTSUPP && errno != ENOSYS) {
    throw_errno("preallocate");
  }
  if (size > get_size()) set_size(size);
}

std::string strip_file_system_prefix(std::string_view filename) {
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:", "xfs:"}) {
    if (filename.starts_with(prefix)) return std::string(filename.substr(prefix.size()));
  }
  return std::string(filename);
}

void delete_file(const std::string& path, int rank) {
  if (::unlink(path.c_str()) < 0) throw_file_error(rank, "delete", path, errno);
}

}  // namespace libra::io
