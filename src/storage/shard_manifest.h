// A shard is its framed manifest, then the bytes of each region and then of each regular file without its holes, in the
// manifest's order. Agents treat shards as opaque.
#pragma once

#include <ctime>
#include <map>

#include "storage/record_frame.h"

namespace libra::storage {

inline constexpr std::size_t kMaxRegionNameLength = 255;

struct FileTime {
  std::int64_t seconds = 0;  // since 1970
  std::uint32_t nanoseconds = 0;

  static FileTime from_timespec(const timespec& time) {
    return {time.tv_sec, static_cast<std::uint32_t>(time.tv_nsec)};
  }
  auto operator<=>(const FileTime& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(seconds, nanoseconds)
};

struct FileRange {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;

  bool operator==(const FileRange& other) const = default;
  LIBRA_FIELDS(offset, byte_count)
};

enum class FileType : std::uint8_t {
  kRegular,
  kDirectory,
  kSymbolicLink,
  // A symbolic link to the absolute path of the rank's directory, followed by link_target.
  kRebasedLink,
  // A further name of the earlier entry link_target, which has the attributes.
  kHardLink,
};

// The permission bits that a shard stores. Only a directory has the sticky and set-group-ID bits.
constexpr std::uint32_t get_permission_mask(FileType type) { return type == FileType::kDirectory ? 03777 : 0777; }

struct FileEntry {
  FileType type = FileType::kRegular;
  std::uint32_t permissions = 0;
  std::uint64_t byte_count = 0;               // of a regular file, with its holes
  std::optional<FileTime> modification_time;  // unknown in format version 1
  std::vector<FileRange> holes;               // ascending and disjoint
  std::string link_target;

  // The ranges between the holes, which the shard stores.
  std::vector<FileRange> list_data_ranges() const;
  bool operator==(const FileEntry& other) const = default;
  LIBRA_FIELDS(type, permissions, byte_count, modification_time, holes, link_target)
};

// Both maps are in ascending byte order, so a directory precedes its entries.
using RegionSizes = std::map<std::string, std::uint64_t>;
using FileEntries = std::map<std::string, FileEntry>;  // by path, relative to the rank's directory

struct ShardManifest {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'S', 'H', 'D'};

  std::int32_t rank = 0;
  std::int64_t step = 0;
  RegionSizes regions;
  FileEntries files;
  std::optional<FileTime> directory_time;  // the modification time of the rank's directory

  static ShardManifest decode_version_1(ByteView body);
  static ShardManifest decode_version_2(ByteView body);
  static ShardManifest decode_version_3(ByteView body) { return decode_version_2(body); }
  static ShardManifest decode_version_4(ByteView body) { return decode_version_2(body); }
  // The bytes that follow the manifest.
  std::uint64_t compute_data_size() const;
  // The parent of each valid entry is a directory entry, so no path leads through a link.
  void check_fields() const;
  LIBRA_FIELDS(rank, step, regions, files, directory_time)
};

// Reads the frame sequentially, and checks that the manifest describes the whole of `shard`.
ShardManifest read_shard_manifest(const ReadableFile& shard);

}  // namespace libra::storage
