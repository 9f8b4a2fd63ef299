#include "storage/layered_shard.h"

#include "storage/composite_file.h"
#include "storage/failure.h"
#include "storage/record_frame.h"

namespace libra::storage {
namespace {

constexpr Magic kDifferenceMagic{'L', 'I', 'B', 'R', 'A', 'D', 'I', 'F'};

bool is_difference_file(const ReadableFile& file) {
  Magic magic{};
  if (file.get_byte_count() >= sizeof magic) file.read_bytes(0, std::as_writable_bytes(std::span(magic)));
  return magic == kDifferenceMagic;
}

}  // namespace

Bytes encode_difference_frame(const std::vector<LayerExtent>& extents) {
  return frame_body(kDifferenceMagic, encode(extents));
}

std::vector<LayerExtent> read_layer_extents(const ReadableFile& top_file) {
  if (!is_difference_file(top_file)) return {};
  const FrameBody body = read_frame_body(top_file, kDifferenceMagic);
  std::vector<LayerExtent> extents;
  if (const Outcome failure = capture_failure([&] { extents = decode<std::vector<LayerExtent>>(body.bytes); }))
    throw_damage(top_file.get_path(), failure->text);
  for (LayerExtent& extent : extents) {
    if (extent.layer > kMaxBaseLayerCount)
      throw_damage(top_file.get_path(), format_text("it refers to layer {}", extent.layer));
    if (extent.layer == kTopLayer) extent.offset += kFrameHeaderSize + body.bytes.size();
  }
  return extents;
}

std::shared_ptr<const ReadableFile> open_shard(std::shared_ptr<const ReadableFile> top_file,
                                               const BaseOpener& open_base) {
  const std::vector<LayerExtent> extents = read_layer_extents(*top_file);
  if (extents.empty()) return top_file;
  std::array<FilePart, kMaxBaseLayerCount + 1> layers;
  std::vector<FilePart> parts;
  parts.reserve(extents.size());
  for (const auto& [layer, offset, byte_count] : extents) {
    FilePart& source = layers[layer];
    if (!source.file) {
      source.file = layer == kTopLayer ? top_file : open_base(layer);
      source.byte_count = source.file->get_byte_count();
    }
    if (offset > source.byte_count || byte_count > source.byte_count - offset)
      throw_damage(source.file->get_path(), format_text("it lacks the {} bytes at offset {}", byte_count, offset));
    parts.push_back({source.file, offset, byte_count});
  }
  return std::make_shared<CompositeFile>(top_file->get_path(), std::move(parts));
}

std::shared_ptr<const ReadableFile> open_shard(Disk& disk, const std::string& path) {
  return open_shard(disk.open_file(path), [&](int layer) { return disk.open_file(get_layer_path(path, layer)); });
}

std::string get_layer_path(const std::string& top_path, int layer) {
  const std::size_t name_index = top_path.rfind('/') + 1;
  const std::optional<int> rank = parse_shard_name(top_path.substr(name_index));
  if (!rank) throw_error(ErrorClass::kIo, "{} is not the path of a shard", top_path);
  return top_path.substr(0, name_index) + format_file_name({.rank = *rank, .layer = layer}, 0);
}

}  // namespace libra::storage
