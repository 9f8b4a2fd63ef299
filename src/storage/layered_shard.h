// A shard that shares pages with earlier checkpoints is stored in layers, each a file in the checkpoint's directory.
//
// Its top layer, rank-R, is then a difference file: a framed list of extents, and the bytes that no base layer has. The
// base layers are mostly hard links to files of the previous checkpoint, so deleting one checkpoint never harms
// another. An extent names bytes of a file, so a read goes through no chain, and the extents of a base are not read.
#pragma once

#include <functional>

#include "storage/layout.h"

namespace libra::storage {

struct LayerExtent {
  std::uint8_t layer = kTopLayer;
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(layer, offset, byte_count)
};

// Returns the start of a difference file whose shard is the concatenation of `extents`. Their offsets in the top layer
// count from the end of the result.
Bytes encode_difference_frame(const std::vector<LayerExtent>& extents);
// The offsets count from the start of each file. The result is empty if `top_file` is the shard itself.
std::vector<LayerExtent> read_layer_extents(const ReadableFile& top_file);

using BaseOpener = std::function<std::shared_ptr<const ReadableFile>(int layer)>;

// Returns the shard whose top layer is `top_file`. It calls `open_base` once for each base that it needs, and never
// later. No shard starts like a difference file.
std::shared_ptr<const ReadableFile> open_shard(std::shared_ptr<const ReadableFile> top_file,
                                               const BaseOpener& open_base);
// `path` is that of the top layer.
std::shared_ptr<const ReadableFile> open_shard(Disk& disk, const std::string& path);
std::string get_layer_path(const std::string& top_path, int layer);

}  // namespace libra::storage
