#include "storage/host_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <bit>
#include <filesystem>

#include "base/checksum.h"
#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

constexpr std::uint32_t kZfsMagic = 0x2fc12fc1;
constexpr std::uint32_t kBcachefsMagic = 0xca451a4e;
constexpr std::array<std::uint32_t, 7> kDiskMagics{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC,
                                                   F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, kZfsMagic,
                                                   kBcachefsMagic};
constexpr std::uint64_t kMaxInputSize = kMiB;
constexpr std::string_view kElfSignature = "\177ELF";

FileTime convert_time(const statx_timestamp& time) { return {time.tv_sec, time.tv_nsec}; }

// A symbolic link lies on the file system of its directory.
std::optional<struct statfs> read_file_system_status(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct statfs status {};
  return file && ::fstatfs(file.get(), &status) == 0 ? std::optional(status) : std::nullopt;
}

}  // namespace

FileSystemKind classify_file_system(const std::string& path) {
  const std::optional<struct statfs> status = read_file_system_status(path);
  const auto magic = static_cast<std::uint32_t>(status ? status->f_type : 0);
  if (magic == TMPFS_MAGIC || magic == RAMFS_MAGIC) return FileSystemKind::kMemory;
  return std::ranges::count(kDiskMagics, magic) > 0 ? FileSystemKind::kDisk : FileSystemKind::kShared;
}

std::optional<HostFile> inspect_host_file(const std::string& path) {
  struct statx status {};
  const std::optional<struct statfs> file_system = read_file_system_status(path);
  if (!file_system ||
      ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &status) != 0)
    return std::nullopt;
  // XFS reports its device number, which can change with a reboot.
  const bool has_stable_id = static_cast<std::uint32_t>(file_system->f_type) != XFS_SUPER_MAGIC;
  HostFile file{.identity = {has_stable_id ? std::bit_cast<std::uint64_t>(file_system->f_fsid) : 0, status.stx_ino}};
  if ((status.stx_mask & STATX_BTIME) != 0) file.identity.birth_time = convert_time(status.stx_btime);
  FileEntry& entry = file.entry;
  if (S_ISREG(status.stx_mode)) {
    entry.byte_count = status.stx_size;
  } else if (S_ISDIR(status.stx_mode)) {
    entry.type = FileType::kDirectory;
  } else {
    std::error_code code;
    entry.type = FileType::kSymbolicLink;
    entry.link_target = std::filesystem::read_symlink(path, code);
    if (code) return std::nullopt;
  }
  entry.permissions = status.stx_mode & get_permission_mask(entry.type);
  entry.modification_time = convert_time(status.stx_mtime);
  return file;
}

std::string find_unused_path(const std::string& prefix) {
  for (int number = 1;; ++number) {
    if (std::string path = format_text("{}-{}", prefix, number); !inspect_host_file(path)) return path;
  }
}

FileIdentity read_directory_identity(const std::string& path) {
  return inspect_host_file(std::filesystem::path(path).parent_path()).value_or(HostFile()).identity;
}

std::optional<std::uint64_t> compute_input_checksum(const std::string& path) {
  std::optional<std::uint64_t> checksum;
  capture_failure([&] {
    const auto file = adopt_file(open_regular_file(path), path, ReadMode::kCached);
    if (file->get_byte_count() > kMaxInputSize) return;
    std::string text(file->get_byte_count(), '\0');
    file->read_bytes(0, std::as_writable_bytes(std::span(text)));
    if (!text.starts_with(kElfSignature) && !text.starts_with("#!"))
      checksum = compute_checksum(std::as_bytes(std::span(text)));
  });
  return checksum;
}

}  // namespace libra::storage
