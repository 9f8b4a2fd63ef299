#pragma once

#include "storage/records.h"

namespace libra::storage {

// Creates `output_directory`, which must not exist, with its parents, and writes one shard to it: each region as
// regions/NAME, and the rank's own files below files/. It reads each block of `shard` once, in order, and verifies
// `digest`. After an error `output_directory` does not exist, unless it did before.
//
// In NAME, the bytes '/', '%' and NUL and a leading '.' become %2F, %25, %00 and %2E. A result that is empty or too
// long for a file name is cut, and ends with "%-" and the region's index.
void extract_shard(std::shared_ptr<const ReadableFile> shard, const ShardDigest& digest, std::uint32_t block_size,
                   const std::string& output_directory);

}  // namespace libra::storage
