// Identifies a program file by its contents. Images record the digest, and checkpoints name their copy by it.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/format.h"

namespace libra {

// The digest starts at 0 and is, for each chunk of this size in turn, its checksum seeded with the value so far.
inline constexpr std::size_t kProgramDigestChunkSize = 32 * kKiB;

inline std::string format_program_digest(std::uint64_t digest) { return format_text("{:016x}", digest); }

}  // namespace libra
