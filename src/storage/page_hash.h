#pragma once

#include <cstddef>
#include <cstdint>

namespace libra::storage {

// XXH3-128. Two of 2^32 different pages have the same one with a probability of 2^-65, unless they were built to.
struct PageHash {
  std::uint64_t low;
  std::uint64_t high;

  bool operator==(const PageHash& other) const = default;
};

PageHash compute_page_hash(const void* data, std::size_t byte_count);
// Compiled with -mavx2; see base/avx_call.h.
PageHash compute_page_hash_with_avx2(const void* data, std::size_t byte_count);

}  // namespace libra::storage
