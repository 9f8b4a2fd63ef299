// How to keep large messages from overflowing the caches of this host: the sender may pace its fragments, and the
// receiver may write its buffer with non-temporal stores. See journal/copies.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "datatype/typed_buffer.h"
#include "transport/host_policy.h"

namespace libra {

class CachePressure {
 public:
  explicit CachePressure(const WaitPolicy& policy) {
    if (!policy.is_heavily_oversubscribed) return;
    min_uncached_size_ = std::clamp(kMaxCachedTotalSize / policy.busy_process_count, kMinUncachedSize, kMaxCachedSize);
    allows_pacing_ = !policy.has_other_hosts;
  }

  // The program is about to read a contiguous buffer, whereas a strided one is a small part of a larger array.
  bool exceeds_cache(const TypedBuffer& buffer, std::int64_t byte_count) const {
    return byte_count >= min_uncached_size_ &&
           (byte_count >= 2 * min_uncached_size_ || buffer.get_contiguous_data() == nullptr);
  }
  // Pacing also keeps a sender from running many messages ahead, so it starts at a smaller size. It costs a
  // context switch per fragment, which is cheap only between ranks that yield and do not sleep.
  bool should_pace(const TypedBuffer& buffer) const {
    return allows_pacing_ && buffer.get_byte_count() >= kMinPacedSize;
  }

 private:
  // The sizes are measured, because virtual machines misreport their caches.
  static constexpr std::int64_t kMaxCachedSize = 16 * kMiB;
  // For one message of each process, if the processes share cores.
  static constexpr std::int64_t kMaxCachedTotalSize = 64 * kMiB;
  static constexpr std::int64_t kMinPacedSize = 32 * kKiB;
  static constexpr std::int64_t kMinUncachedSize = 128 * kKiB;

  std::int64_t min_uncached_size_ = kMaxCachedSize;
  bool allows_pacing_ = false;
};

}  // namespace libra
