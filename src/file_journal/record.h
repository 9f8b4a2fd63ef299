// The stored format of the journal, which docs/output-files.md describes. This code allocates no memory.
//
// The journal has a root directory on each file system that the job changes. A root has one directory per interval, and
// that has one log per changed path and one per changed file. Any process appends to a log, and the first record that
// describes a path, a size or a byte counts. So no order is needed between logs, and no clock between hosts.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace libra::file_journal {

// The prefixes of names. Numbers follow them in hexadecimal, separated by hyphens.
inline constexpr char kRootPrefix[] = ".libra-journal-";  // series
inline constexpr char kPointerPrefix[] = "root-";         // hash of the target; a symbolic link to another root
inline constexpr char kIdentityPrefix[] = "identity-";    // generation
inline constexpr char kRunningPrefix[] = "running-";      // generation, node index
inline constexpr char kEndedPrefix[] = "ended-";          // generation, node index
inline constexpr char kIntervalPrefix[] = "interval-";    // generation, boundary
inline constexpr char kOpenFilesPrefix[] = "open-";       // generation, boundary
inline constexpr char kPathLogPrefix[] = "path-";         // hash of the path
inline constexpr char kFileLogPrefix[] = "file-";         // inode
inline constexpr char kMoveLogPrefix[] = "move-";         // inode
inline constexpr char kLinkPrefix[] = "link-";            // inode; a hard link
inline constexpr char kCheckpointMarkerName[] = "has-checkpoints";

enum class RecordKind : std::uint16_t {
  // In a path log: what the path named. `mode` is 0 for nothing, and the data is the target of a symbolic link.
  kPath = 1,
  // In a file log.
  kSize,         // the file had `size`, `mode` and `modification_time_ns`, and the path named it
  kUnnamedSize,  // the same, for a file whose path had been deleted; it may have a link
  kCreation,     // the job has created the file
  kBytes,        // the file had the data at `offset`; without data, `size` zeros
  kTruncation,   // the file is about to lose bytes that it had
  kExtent,       // a rank has written up to `size` before it passed the boundary, after another rank had passed it
  // The root had `inode`, and has the random id `offset`. The path is the working directory, and the data is the
  // checkpoint directory.
  kIdentity,
  // In a move log: the file is about to get this path. Only a copied tree, with its other inodes, needs it.
  kMove,
};

// The path and the data follow it.
struct RecordHeader {
  static constexpr std::uint32_t kMagic = 0x314a'424c;  // "LBJ1"
  static constexpr std::size_t kMaxDataSize = kMiB;

  std::uint32_t magic = kMagic;
  RecordKind kind{};
  std::uint16_t path_size = 0;
  std::uint32_t data_size = 0;
  std::uint32_t mode = 0;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::uint64_t checksum = 0;

  std::size_t get_record_size() const { return sizeof(RecordHeader) + path_size + data_size; }
};
static_assert(sizeof(RecordHeader) == 56);

std::uint64_t compute_record_checksum(const RecordHeader& header, std::string_view path, ByteView data);
// Whether `bytes` start with an intact record.
bool starts_with_record(ByteView bytes);
std::uint64_t hash_path(std::string_view path);

inline std::int64_t convert_to_nanoseconds(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

// Any user can create a name in /tmp, and another user's records must not direct a rollback. A file server may report
// another owner, such as nobody for root.
inline bool is_trusted_root(const struct stat& status, uid_t user) {
  constexpr uid_t kNobody = 65534;
  const bool is_private = (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  return S_ISDIR(status.st_mode) && (status.st_uid == user || (is_private && (user != 0 || status.st_uid == kNobody)));
}

inline RecordHeader describe_file(RecordKind kind, const struct stat& status) {
  return {.kind = kind,
          .mode = status.st_mode,
          .inode = status.st_ino,
          .size = static_cast<std::uint64_t>(status.st_size),
          .modification_time_ns = convert_to_nanoseconds(status.st_mtim)};
}

}  // namespace libra::file_journal
