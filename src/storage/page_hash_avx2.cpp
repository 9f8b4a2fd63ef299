#include "base/checksum_parts.h"
#include "storage/page_hash.h"

namespace libra::storage {

PageHash compute_page_hash_with_avx2(const void* data, std::size_t byte_count) {
  const XXH128_hash_t hash = XXH3_128bits(data, byte_count);
  return {hash.low64, hash.high64};
}

}  // namespace libra::storage
