#include "storage/shard_manifest.h"

#include <climits>

namespace libra::storage {
namespace {

constexpr std::uint64_t kMaxDataSize = std::uint64_t{1} << 60;

// A valid path cannot leave the rank's directory.
bool is_valid_path(const std::string& path) {
  const std::string delimited = '/' + path + '/';
  const auto contains = [&](auto part) { return delimited.find(part) != std::string::npos; };
  return path.size() < PATH_MAX && !contains("//") && !contains("/./") && !contains("/../") && !contains('\0');
}

}  // namespace

std::uint64_t ShardManifest::compute_data_size() const {
  std::uint64_t data_size = 0;
  const auto add_size = [&](std::uint64_t byte_count) {
    if (byte_count > kMaxDataSize - data_size) throw_error(ErrorClass::kIo, "byte_count={} is too large", byte_count);
    data_size += byte_count;
  };
  for (const auto& [name, byte_count] : regions) add_size(byte_count);
  for (const auto& [path, entry] : files) add_size(entry.byte_count);
  return data_size;
}

void ShardManifest::check_fields() const {
  compute_data_size();
  for (const auto& [name, byte_count] : regions) {
    if (name.size() > kMaxRegionNameLength) throw_error(ErrorClass::kIo, "a region name has {} bytes", name.size());
  }
  for (const auto& [path, entry] : files) {
    if (!is_valid_path(path) || entry.permissions > 0777 || (entry.is_directory && entry.byte_count != 0)) {
      throw_error(ErrorClass::kIo, "the entry for the file '{:.100}' is invalid", path);
    }
  }
}

ShardManifest read_shard_manifest(const ReadableFile& shard) {
  auto manifest = read_record<ShardManifest>(shard);
  const std::uint64_t expected_size = kFrameHeaderSize + encode(manifest).size() + manifest.compute_data_size();
  if (shard.get_byte_count() != expected_size) {
    throw_damage(shard.get_path(), format_text("it has {} bytes instead of {}", shard.get_byte_count(), expected_size));
  }
  return manifest;
}

}  // namespace libra::storage
