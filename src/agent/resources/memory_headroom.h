#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/bytes.h"

namespace libra {

// An optional allocation calls has_memory_headroom() before each chunk of this size.
inline constexpr std::size_t kOptionalAllocationChunkSize = 8 * kMiB;

struct MemoryLimit {
  std::uint64_t used_size;  // without what the kernel can reclaim
  std::uint64_t limit;
};

// Reads the files of a cgroup of version 2 or 1. Returns nothing if it has no limit.
std::optional<MemoryLimit> read_cgroup_limit(const std::filesystem::path& directory);

// Returns whether over a quarter of the memory of the host, and of each cgroup of this process, is free or reclaimable.
bool has_memory_headroom();

// The bytes that are free or reclaimable on the host and within each cgroup of this process.
std::uint64_t measure_available_memory();

}  // namespace libra
