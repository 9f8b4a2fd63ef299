#pragma once

#include <cstddef>
#include <span>

namespace libra::image {

// A vector that never allocates, for static or freshly mapped memory: it has no constructor, and zeros mean empty.
template <typename T, std::size_t Capacity>
class FixedVector {
 public:
  // Beyond the capacity it only sets has_overflowed.
  void append(const T& element) {
    if (size_ < Capacity) {
      elements_[size_++] = element;
    } else {
      has_overflowed_ = true;
    }
  }
  void clear() {
    size_ = 0;
    has_overflowed_ = false;
  }

  bool has_overflowed() const { return has_overflowed_; }
  std::size_t size() const { return size_; }
  T* begin() { return elements_; }
  T* end() { return elements_ + size_; }
  const T* begin() const { return elements_; }
  const T* end() const { return elements_ + size_; }
  T& operator[](std::size_t index) { return elements_[index]; }
  const T& operator[](std::size_t index) const { return elements_[index]; }
  std::span<const std::byte> get_bytes() const { return std::as_bytes(std::span(elements_, size_)); }

 private:
  std::size_t size_;
  bool has_overflowed_;
  T elements_[Capacity];
};

}  // namespace libra::image
