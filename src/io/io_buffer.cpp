#include "io/io_buffer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace libra::io {
namespace {

constexpr std::int64_t kMaxKeptSize = 32 * kMiB;

struct KeptBuffer {
  std::byte* data;
  std::int64_t size;
};

// The latest is last, since it is the most likely to be in the cache.
std::array<KeptBuffer, 128> kept_buffers;
std::size_t kept_count = 0;
std::int64_t kept_size = 0;

}  // namespace

IoBuffer::IoBuffer(std::int64_t size) : size_(size) {
  for (std::size_t index = kept_count; index-- > 0;) {
    if (kept_buffers[index].size != size) continue;
    data_.reset(kept_buffers[index].data);
    std::shift_left(kept_buffers.begin() + index, kept_buffers.begin() + kept_count--, 1);
    kept_buffers[kept_count] = {};
    kept_size -= size;
    return;
  }
  data_ = std::make_unique_for_overwrite<std::byte[]>(size);
}

IoBuffer::~IoBuffer() {
  if (!data_ || kept_count == kept_buffers.size() || kept_size + size_ > kMaxKeptSize) return;
  kept_buffers[kept_count++] = {data_.release(), size_};
  kept_size += size_;
}

void release_kept_buffers() {
  while (kept_count > 0) delete[] std::exchange(kept_buffers[--kept_count], {}).data;
  kept_size = 0;
}

}  // namespace libra::io
