#include "checkpoint/rank_state.h"

#include <algorithm>

#include "checkpoint/file_capture.h"
#include "checkpoint/file_references.h"
#include "checkpoint/freed_regions.h"
#include "storage/failure.h"

namespace libra {
namespace {

// An upper bound on a region's entry in the manifest together with the manifest's fixed fields.
constexpr std::size_t kManifestBytesPerRegion = storage::kMaxRegionNameLength + 64;

void append_bytes(MutableByteView& output, ByteView bytes) {
  std::copy(bytes.begin(), bytes.end(), output.begin());
  output = output.subspan(bytes.size());
}

}  // namespace

void RankState::register_region(const std::string& name, MutableByteView bytes) {
  const auto previous = regions_.find(name);
  const std::uint64_t shard_size = previous == regions_.end()
                                       ? estimated_shard_size_ + bytes.size() + kManifestBytesPerRegion
                                       : estimated_shard_size_ + bytes.size() - previous->second.size();
  if (!directory_.get_path().empty()) staging_.reserve_bytes(shard_size);
  estimated_shard_size_ = shard_size;
  regions_[name] = bytes;
  watch_region(name, bytes);
}

bool RankState::overlaps_region(ByteView buffer) const {
  return std::ranges::any_of(regions_, [&](const auto& region) {
    const ByteView bytes = region.second;
    return std::max(buffer.data(), bytes.data()) < std::min(buffer.data() + buffer.size(), bytes.data() + bytes.size());
  });
}

bool RankState::has_writable_file_mapping() const {
  return std::ranges::any_of(list_file_references(directory_.get_path(), ReferenceScope::kProcess),
                             [](const FileReference& reference) {
                               return reference.descriptor == FileReference::kMapping && reference.is_written();
                             });
}

CapturedShard RankState::capture_shard(std::int64_t step, const storage::OutputSection& output_section) {
  check_region_memory(MemoryAccess::kRead);
  storage::ShardManifest manifest{rank_, step};
  for (const auto& [name, bytes] : regions_) manifest.regions[name] = bytes.size();
  const std::uint64_t output_size = output_section.get_byte_count();
  if (output_size > 0) manifest.regions[storage::kOutputRegionName] = output_size;
  unsaved_data_ = storage::UnsavedData::kDiscard;
  OpenFileSummary open_files = directory_.list_files(manifest);
  const PendingWrites pending_writes =
      add_pending_writes(directory_.get_path(), std::move(open_files.pending_files), manifest.files);
  manifest.check_fields();
  const std::uint64_t copied_size = output_section.get_copied_byte_count();
  const Bytes header = storage::encode_record(manifest);
  const std::uint64_t shard_size = header.size() + manifest.compute_data_size() - output_size + copied_size;
  MutableByteView output = staging_.reserve_bytes(shard_size);
  append_bytes(output, header);
  output_section.copy_bytes(std::exchange(output, output.subspan(copied_size)).first(copied_size));
  for (const auto& [name, bytes] : regions_) append_bytes(output, bytes);
  copy_file_data(directory_.get_path(), manifest.files, output, open_files.uses, pending_writes);
  return {shard_size, !regions_.empty() || !manifest.files.empty(), output_section.list_snapshots(header.size())};
}

void RankState::check_regions(const storage::ShardReader& shard) const {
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
    if (!regions_.contains(name) && name != storage::kOutputRegionName)
      throw_error(ErrorClass::kArgument, "region '{}' of the checkpoint is not registered", name);
  }
  check_region_memory(MemoryAccess::kWrite);
}

// The agent has restored the output section.
void RankState::restore_regions_and_files(storage::ShardReader& shard) {
  const storage::RegionSizes& saved_sizes = shard.get_manifest().regions;
  if (const auto section = saved_sizes.find(storage::kOutputRegionName); section != saved_sizes.end())
    shard.read_data(section->second, [](ByteView) {});
  for (const auto& [name, bytes] : regions_) {
    MutableByteView output = bytes;
    shard.read_data(bytes.size(), [&](ByteView part) { append_bytes(output, part); });
  }
  restore_files(shard);
  unsaved_data_ = storage::UnsavedData::kDiscard;
}

// If the reservation fails, the next save repeats it and reports the error.
void RankState::restore_files(storage::ShardReader& shard) {
  directory_.restore_files(shard, unsaved_data_);
  storage::capture_failure([&] { staging_.reserve_bytes(shard.get_byte_count()); });
}

// The staging buffer may have been mapped where a region was.
void RankState::check_region_memory(MemoryAccess access) const {
  if (regions_.empty()) return;
  const AddressSpace address_space(access);
  for (const auto& [name, bytes] : regions_) {
    if (is_region_freed(name)) {
      throw_error(
          ErrorClass::kBuffer,
          "the program has freed the memory of region '{}'; register it again after each reallocation. gfortran "
          "also reallocates in x = cshift(...) and its like, unless x is a TARGET or the assignment is to x(:)",
          name);
    }
    const std::size_t valid_count =
        std::min(address_space.count_accessible_bytes(bytes), staging_.count_bytes_outside(bytes));
    if (valid_count == bytes.size()) continue;
    throw_error(ErrorClass::kBuffer, "region '{}' has byte_count={}, but only the first {} bytes at {} are {} memory",
                name, bytes.size(), valid_count, static_cast<const void*>(bytes.data()),
                access == MemoryAccess::kRead ? "readable" : "writable");
  }
}

}  // namespace libra
