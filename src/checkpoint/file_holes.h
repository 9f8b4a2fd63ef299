#pragma once

#include <sys/stat.h>

#include "storage/shard_manifest.h"

namespace libra {

// Returns the holes of the regular file `path`, which has `status`.
std::vector<storage::FileRange> find_holes(const std::string& path, const struct stat& status);

// Returns the runs of whole blocks, of kZeroBlockSize bytes, that hold only zeros.
inline constexpr std::size_t kZeroBlockSize = 64 * kKiB;
std::vector<storage::FileRange> find_zero_blocks(const storage::ReadableFile& file, std::uint64_t byte_count);

}  // namespace libra
