#include "storage/shard_parts.h"

#include <set>

#include "storage/failure.h"
#include "storage/image_shard.h"
#include "storage/output_record.h"

namespace libra::storage {
namespace {

using Offsets = std::set<std::uint64_t>;

void add_output_files(const ReadableFile& shard, std::uint64_t offset, Offsets& offsets) {
  const OutputRecord record = read_output_record([&](std::uint64_t byte_count, const auto& consumer) {
    Bytes bytes(std::min(byte_count, shard.get_byte_count() - offset));
    shard.read_bytes(std::exchange(offset, offset + bytes.size()), bytes);
    consumer(bytes);
  });
  offsets.insert(offset);
  for (const auto& [path, file] : record.host_files) offsets.insert(offset += file.get_stored_size());
}

void add_regions_and_files(const ReadableFile& shard, Offsets& offsets) {
  const ShardManifest manifest = read_shard_manifest(shard);
  std::uint64_t offset = shard.get_byte_count() - manifest.compute_data_size();
  offsets.insert(offset);
  if (manifest.regions.contains(kOutputRegionName)) add_output_files(shard, offset, offsets);
  for (const auto& [name, byte_count] : manifest.regions) offsets.insert(offset += byte_count);
  for (const auto& [path, entry] : manifest.files) {
    for (const FileRange& range : entry.list_data_ranges()) offsets.insert(offset += range.byte_count);
  }
}

// The sections start at multiples of the page size.
void add_image_files(const ReadableFile& shard, Offsets& offsets) {
  const auto manifest = decode<ImageManifest>(read_frame_body(shard, ImageManifest::kMagic).bytes);
  if (manifest.section_sizes.contains(ImageSection::kOutput))
    add_output_files(shard, manifest.locate_section(ImageSection::kOutput).offset, offsets);
}

}  // namespace

std::vector<std::uint64_t> list_part_ends(const FilePart& shard) {
  const CompositeFile file(shard.file->get_path(), {shard});
  Offsets offsets{shard.byte_count};
  if (capture_failure([&] { add_regions_and_files(file, offsets); }))
    capture_failure([&] { add_image_files(file, offsets); });
  return {offsets.upper_bound(0), offsets.upper_bound(shard.byte_count)};
}

}  // namespace libra::storage
