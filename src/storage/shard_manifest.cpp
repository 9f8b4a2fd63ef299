#include "storage/shard_manifest.h"

#include <climits>

namespace libra::storage {
namespace {

constexpr std::uint64_t kMaxDataSize = std::uint64_t{1} << 60;
constexpr std::uint64_t kMaxFileSize = INT64_MAX;

struct Version1FileEntry {
  bool is_directory = false;
  std::uint32_t permissions = 0;
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(is_directory, permissions, byte_count)
};

struct Version1Manifest {
  std::int32_t rank = 0;
  std::int64_t step = 0;
  RegionSizes regions;
  std::map<std::string, Version1FileEntry> files;

  LIBRA_FIELDS(rank, step, regions, files)
};

bool is_path_text(const std::string& text) { return text.size() < PATH_MAX && text.find('\0') == std::string::npos; }

// A valid path cannot leave the rank's directory.
bool is_valid_path(const std::string& path) {
  const std::string delimited = '/' + path + '/';
  const auto contains = [&](auto part) { return delimited.find(part) != std::string::npos; };
  return is_path_text(path) && !contains("//") && !contains("/./") && !contains("/../");
}

bool is_valid_time(const std::optional<FileTime>& time) { return !time || time->nanoseconds < 1'000'000'000; }

bool has_parent_directory(const FileEntries& files, const std::string& path) {
  const std::size_t slash_index = path.rfind('/');
  if (slash_index == std::string::npos) return true;
  const auto parent = files.find(path.substr(0, slash_index));
  return parent != files.end() && parent->second.type == FileType::kDirectory;
}

bool has_valid_size_and_holes(const FileEntry& entry) {
  if (entry.byte_count > (entry.type == FileType::kRegular ? kMaxFileSize : 0)) return false;
  std::uint64_t end_offset = 0;
  for (const auto& [offset, byte_count] : entry.holes) {
    if (offset < end_offset || offset >= entry.byte_count || byte_count > entry.byte_count - offset) return false;
    end_offset = offset + byte_count;
  }
  return true;
}

bool has_valid_link_target(const FileEntries& files, const std::string& path, const FileEntry& entry) {
  const std::string& target = entry.link_target;
  switch (entry.type) {
    case FileType::kRegular:
    case FileType::kDirectory:
      return target.empty();
    case FileType::kSymbolicLink:
      return is_path_text(target) && !target.empty();
    case FileType::kRebasedLink:
      return is_path_text(target) && (target.empty() || target.starts_with('/'));
    case FileType::kHardLink:
      return target < path && files.contains(target) && files.at(target).type != FileType::kDirectory;
  }
  return false;
}

}  // namespace

std::vector<FileRange> FileEntry::list_data_ranges() const {
  std::vector<FileRange> ranges;
  std::uint64_t offset = 0;
  for (const FileRange& hole : holes) {
    if (hole.offset > offset) ranges.push_back({offset, hole.offset - offset});
    offset = hole.offset + hole.byte_count;
  }
  if (byte_count > offset) ranges.push_back({offset, byte_count - offset});
  return ranges;
}

ShardManifest ShardManifest::decode_version_2(ByteView body) { return decode<ShardManifest>(body); }

ShardManifest ShardManifest::decode_version_1(ByteView body) {
  auto original = decode<Version1Manifest>(body);
  ShardManifest manifest{original.rank, original.step, std::move(original.regions)};
  for (const auto& [path, entry] : original.files) {
    const FileType type = entry.is_directory ? FileType::kDirectory : FileType::kRegular;
    manifest.files[path] = {type, entry.permissions, entry.byte_count};
  }
  return manifest;
}

std::uint64_t ShardManifest::compute_data_size() const {
  std::uint64_t data_size = 0;
  const auto add_size = [&](std::uint64_t byte_count) {
    if (byte_count > kMaxDataSize - data_size) throw_error(ErrorClass::kIo, "byte_count={} is too large", byte_count);
    data_size += byte_count;
  };
  for (const auto& [name, byte_count] : regions) add_size(byte_count);
  for (const auto& [path, entry] : files) {
    for (const FileRange& range : entry.list_data_ranges()) add_size(range.byte_count);
  }
  return data_size;
}

void ShardManifest::check_fields() const {
  for (const auto& [name, byte_count] : regions) {
    if (name.size() > kMaxRegionNameLength) throw_error(ErrorClass::kIo, "a region name has {} bytes", name.size());
  }
  if (!is_valid_time(directory_time)) throw_error(ErrorClass::kIo, "the directory's modification time is invalid");
  for (const auto& [path, entry] : files) {
    if (!is_valid_path(path) || !has_parent_directory(files, path) ||
        entry.permissions > get_permission_mask(entry.type) || !is_valid_time(entry.modification_time) ||
        !has_valid_size_and_holes(entry) || !has_valid_link_target(files, path, entry)) {
      throw_error(ErrorClass::kIo, "the entry for the file '{:.100}' is invalid", path);
    }
  }
  compute_data_size();
}

ShardManifest read_shard_manifest(const ReadableFile& shard) {
  const FrameBody body = read_frame_body(shard, ShardManifest::kMagic);
  auto manifest = decode_record<ShardManifest>(body, shard.get_path());
  const std::uint64_t expected_size = kFrameHeaderSize + body.bytes.size() + manifest.compute_data_size();
  if (shard.get_byte_count() != expected_size) {
    throw_damage(shard.get_path(), format_text("it has {} bytes instead of {}", shard.get_byte_count(), expected_size));
  }
  return manifest;
}

}  // namespace libra::storage
