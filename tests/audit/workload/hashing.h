// Seeded data: every size, peer and payload of the workload is a hash of its coordinates.
#pragma once

#include <xxhash.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <vector>

namespace audit {

using Bytes = std::vector<unsigned char>;

template <typename Element>
std::uint64_t hash_elements(const std::vector<Element>& elements) {
  return XXH3_64bits(elements.data(), elements.size() * sizeof(Element));
}

template <typename... Values>
std::uint64_t hash_values(Values... values) {
  const std::array words{static_cast<std::uint64_t>(values)...};
  return XXH3_64bits(words.data(), sizeof(words));
}

inline Bytes create_payload(std::uint64_t key, std::size_t byte_count) {
  Bytes payload(byte_count + sizeof(key));
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(key)) {
    key = key * 6364136223846793005U + 1442695040888963407U;
    std::memcpy(&payload[offset], &key, sizeof(key));
  }
  payload.resize(byte_count);
  return payload;
}

}  // namespace audit
