#include "checkpoint/rank_state.h"

#include <sys/stat.h>

#include <algorithm>

#include "storage/posix_disk.h"

namespace libra {
namespace {

// An upper bound on a region's entry in the manifest together with the manifest's fixed fields.
constexpr std::size_t kManifestBytesPerRegion = storage::kMaxRegionNameLength + 64;

// `prefix` is the relative path of a subdirectory with a final slash, or empty.
void collect_files(const std::string& directory, const std::string& prefix, storage::FileEntries& files) {
  for (const std::string& name : storage::PosixDisk().list_directory(storage::join_path(directory, prefix))) {
    const std::string path = storage::join_path(directory, prefix + name);
    struct stat status {};
    if (::lstat(path.c_str(), &status) < 0) storage::throw_file_error("read", path);
    const bool is_directory = S_ISDIR(status.st_mode);
    if (!is_directory && !S_ISREG(status.st_mode)) {
      throw_error(ErrorClass::kIo, "{} is neither a regular file nor a directory", path);
    }
    files[prefix + name] = {is_directory, status.st_mode & 0777,
                            is_directory ? 0 : static_cast<std::uint64_t>(status.st_size)};
    if (is_directory) collect_files(directory, prefix + name + '/', files);
  }
}

MutableByteView take_prefix(MutableByteView& bytes, std::size_t byte_count) {
  return std::exchange(bytes, bytes.subspan(byte_count)).first(byte_count);
}

void append_bytes(MutableByteView& output, ByteView bytes) {
  std::copy(bytes.begin(), bytes.end(), take_prefix(output, bytes.size()).begin());
}

}  // namespace

void RankState::register_region(const std::string& name, MutableByteView bytes) {
  const auto previous = regions_.find(name);
  const std::uint64_t shard_size = previous == regions_.end()
                                       ? estimated_shard_size_ + bytes.size() + kManifestBytesPerRegion
                                       : estimated_shard_size_ + bytes.size() - previous->second.size();
  if (!directory_.empty()) staging_.reserve_bytes(shard_size);
  estimated_shard_size_ = shard_size;
  regions_[name] = bytes;
}

CapturedShard RankState::capture_shard(std::int64_t step) {
  storage::ShardManifest manifest{rank_, step};
  for (const auto& [name, bytes] : regions_) manifest.regions[name] = bytes.size();
  collect_files(directory_, "", manifest.files);
  const Bytes header = storage::encode_record(manifest);
  const std::uint64_t shard_size = header.size() + manifest.compute_data_size();
  MutableByteView output = staging_.reserve_bytes(shard_size);
  append_bytes(output, header);
  for (const auto& [name, bytes] : regions_) append_bytes(output, bytes);
  for (const auto& [path, entry] : manifest.files) {
    if (entry.is_directory) continue;
    // The next save reads the file again, while the program waits.
    const std::string full_path = storage::join_path(directory_, path);
    storage::adopt_file(storage::open_regular_file(full_path), full_path, storage::ReadMode::kCached)
        ->read_bytes(0, take_prefix(output, entry.byte_count));
  }
  return {shard_size, !manifest.regions.empty() || !manifest.files.empty()};
}

void RankState::check_regions(const StoredShard& shard) const {
  const storage::RegionSizes& saved_sizes = shard.get_manifest().regions;
  for (const auto& [name, bytes] : regions_) {
    const auto saved = saved_sizes.find(name);
    if (saved == saved_sizes.end()) throw_error(ErrorClass::kArgument, "region '{}' is not in the checkpoint", name);
    if (saved->second != bytes.size()) {
      throw_error(ErrorClass::kArgument, "region '{}' has byte_count={}, but {} bytes in the checkpoint", name,
                  bytes.size(), saved->second);
    }
  }
  for (const auto& [name, byte_count] : saved_sizes) {
    if (!regions_.contains(name))
      throw_error(ErrorClass::kArgument, "region '{}' of the checkpoint is not registered", name);
  }
}

void RankState::restore_files(StoredShard& shard) const {
  for (const auto& [name, byte_count] : shard.get_manifest().regions) shard.read_data(byte_count, [](ByteView) {});
  write_files(shard);
}

void RankState::restore_regions_and_files(StoredShard& shard) const {
  for (const auto& [name, bytes] : regions_) {
    MutableByteView output = bytes;
    shard.read_data(bytes.size(), [&](ByteView part) { append_bytes(output, part); });
  }
  write_files(shard);
}

// The directory itself stays, since it may be the program's working directory.
void RankState::write_files(StoredShard& shard) const {
  storage::PosixDisk disk;
  for (const std::string& name : disk.list_directory(directory_))
    disk.remove_path(storage::join_path(directory_, name));
  if (!shard.get_manifest().files.empty()) disk.create_directory(directory_);
  for (const auto& [relative_path, entry] : shard.get_manifest().files) {
    const std::string path = storage::join_path(directory_, relative_path);
    if (entry.is_directory) {
      disk.create_directory(path);
      continue;
    }
    const auto file = disk.create_file(path);
    shard.read_data(entry.byte_count, [&](ByteView part) { file->append_bytes(part); });
    file->close(storage::Durability::kVolatile);
    if (::chmod(path.c_str(), entry.permissions) < 0) storage::throw_file_error("set the permissions of", path);
  }
}

}  // namespace libra
