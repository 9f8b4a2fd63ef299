// The shard of one rank in an image checkpoint: its framed manifest, then its sections in ascending order. Each starts
// at a multiple of kImageSectionAlignment. The contents of a section belong to the build that the manifest names.
#pragma once

#include "storage/composite_file.h"
#include "storage/shard_manifest.h"

namespace libra::storage {

inline constexpr std::uint64_t kImageSectionAlignment = 4 * kKiB;

// Only the first rank of a logical node has the node's state and its segment.
enum class ImageSection : std::uint8_t { kProcess, kNodeState, kSegment, kOutput };

struct ImageManifest {
  static constexpr Magic kMagic{'L', 'I', 'B', 'R', 'A', 'I', 'M', 'G'};

  std::int32_t rank = 0;
  std::string build_identity;
  std::map<ImageSection, std::uint64_t> section_sizes;

  // Throws Error if the section is missing.
  FileRange locate_section(ImageSection section) const;
  LIBRA_FIELDS(rank, build_identity, section_sizes)
};

std::shared_ptr<const ReadableFile> compose_image_shard(int rank, const std::string& build_identity,
                                                        const std::map<ImageSection, FilePart>& sections);

// Checks that the manifest is that of `rank` and describes the whole of `shard`.
ImageManifest read_image_manifest(const ReadableFile& shard, int rank);

}  // namespace libra::storage
