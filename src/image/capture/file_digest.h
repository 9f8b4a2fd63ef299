#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace libra::image {

inline constexpr off_t kMaxHashedFileSize = 512 * kMiB;

// Identifies the contents of a mapped file on any host: it is their checksum, or above 512 MiB the modification time.
// Returns nothing if the file cannot be read. It does not allocate.
std::optional<std::uint64_t> compute_file_digest(int descriptor, const struct stat& status);

}  // namespace libra::image
