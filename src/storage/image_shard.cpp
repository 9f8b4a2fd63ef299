#include "storage/image_shard.h"

#include "storage/failure.h"

namespace libra::storage {

FileRange ImageManifest::locate_section(ImageSection section) const {
  std::uint64_t end_offset = kFrameHeaderSize + encode(*this).size();
  for (const auto& [other_section, byte_count] : section_sizes) {
    const std::uint64_t offset = round_up(end_offset, kImageSectionAlignment);
    if (other_section == section) return {offset, byte_count};
    end_offset = offset + byte_count;
  }
  throw_error(ErrorClass::kIo, "the image of rank {} lacks section {}", rank, static_cast<int>(section));
}

std::shared_ptr<const ReadableFile> compose_image_shard(int rank, const std::string& build_identity,
                                                        const std::map<ImageSection, FilePart>& sections) {
  ImageManifest manifest{rank, build_identity};
  for (const auto& [section, part] : sections) manifest.section_sizes[section] = part.byte_count;
  std::vector<FilePart> parts{create_memory_part(encode_record(manifest))};
  std::uint64_t end_offset = parts.front().byte_count;
  for (const auto& [section, part] : sections) {
    const FileRange range = manifest.locate_section(section);
    parts.insert(parts.end(), {FilePart{.byte_count = range.offset - end_offset}, part});
    end_offset = range.offset + range.byte_count;
  }
  return std::make_shared<CompositeFile>(format_text("the image of rank {}", rank), std::move(parts));
}

ImageManifest read_image_manifest(const ReadableFile& shard, int rank) {
  const FrameBody body = read_frame_body(shard, ImageManifest::kMagic);
  ImageManifest manifest;
  if (const Outcome failure = capture_failure([&] { manifest = decode<ImageManifest>(body.bytes); }))
    throw_damage(shard.get_path(), failure->text);
  if (manifest.rank != rank) throw_damage(shard.get_path(), format_text("it belongs to rank {}", manifest.rank));
  if (manifest.section_sizes.empty()) throw_damage(shard.get_path(), "it has no section");
  const FileRange last_range = manifest.locate_section(manifest.section_sizes.rbegin()->first);
  if (const std::uint64_t size = last_range.offset + last_range.byte_count; size != shard.get_byte_count())
    throw_damage(shard.get_path(), format_text("it has {} bytes instead of {}", shard.get_byte_count(), size));
  return manifest;
}

}  // namespace libra::storage
