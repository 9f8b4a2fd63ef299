#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace libra {

// XXH3-64, with the same result on every processor. It detects accidental corruption and is not cryptographic.
std::uint64_t compute_checksum(ByteView bytes, std::uint64_t seed = 0);
// The checksum of the concatenation of `head` and `tail`.
std::uint64_t compute_checksum(ByteView head, ByteView tail, std::uint64_t seed);

}  // namespace libra
