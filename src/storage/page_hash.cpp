#include "storage/page_hash.h"

#include "base/avx_call.h"
#include "base/checksum_parts.h"

namespace libra::storage {

PageHash compute_page_hash(const void* data, std::size_t byte_count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return call_avx_function(compute_page_hash_with_avx2, data, byte_count);
#endif
  const XXH128_hash_t hash = XXH3_128bits(data, byte_count);
  return {hash.low64, hash.high64};
}

}  // namespace libra::storage
