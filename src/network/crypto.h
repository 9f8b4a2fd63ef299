// The cryptographic primitives of the network layer, from libsodium.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace libra {

using Digest = std::array<std::uint8_t, 32>;

Digest generate_random_digest();

// Keyed BLAKE2b-256.
Digest compute_digest(const Digest& key, ByteView input);

// Compares in constant time.
bool are_digests_equal(const Digest& left, const Digest& right);

// SipHash-2-4, keyed with the first 16 bytes of `key`.
std::uint64_t compute_short_mac(const Digest& key, ByteView input);

}  // namespace libra
