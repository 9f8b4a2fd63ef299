// A shard is its framed manifest, then the bytes of each region and then of each file, in the manifest's order.
// Agents treat shards as opaque.
#pragma once

#include <map>

#include "storage/record_frame.h"

namespace libra::storage {

inline constexpr std::size_t kMaxRegionNameLength = 255;

struct FileEntry {
  bool is_directory = false;
  std::uint32_t permissions = 0;
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(is_directory, permissions, byte_count)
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

  static ShardManifest decode_version_1(ByteView body) { return decode<ShardManifest>(body); }
  // The bytes that follow the manifest.
  std::uint64_t compute_data_size() const;
  void check_fields() const;
  LIBRA_FIELDS(rank, step, regions, files)
};

// Also checks that the manifest describes the whole of `shard`.
ShardManifest read_shard_manifest(const ReadableFile& shard);

}  // namespace libra::storage
