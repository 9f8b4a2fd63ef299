#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"

namespace libra::io {

// Uninitialized memory. Up to 32 MiB of freed buffers are kept, so that repeated transfers fault in no fresh pages.
class IoBuffer {
 public:
  IoBuffer() = default;
  explicit IoBuffer(std::int64_t size);
  IoBuffer(IoBuffer&&) noexcept = default;
  IoBuffer& operator=(IoBuffer&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~IoBuffer();

  // Null for a default-constructed buffer.
  std::byte* get_data() const { return data_.get(); }

 private:
  std::unique_ptr<std::byte[]> data_;
  std::int64_t size_ = 0;
};

void release_kept_buffers();

}  // namespace libra::io
