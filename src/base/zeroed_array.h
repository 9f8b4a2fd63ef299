#pragma once

#include <cstdlib>
#include <memory>
#include <new>
#include <type_traits>

namespace libra {

// An array of zeros for tables that are indexed by rank. The pages of a large one take no memory until they are
// written, and so no space in an image.
template <typename T>
class ZeroedArray {
  static_assert(std::is_trivial_v<T>);

 public:
  explicit ZeroedArray(std::size_t size) : data_(static_cast<T*>(std::calloc(size, sizeof(T)))) {
    if (!data_) throw std::bad_alloc();
  }

  T& operator[](std::size_t index) const { return data_.get()[index]; }

 private:
  struct Deleter {
    void operator()(T* data) const { std::free(static_cast<void*>(data)); }
  };

  std::unique_ptr<T, Deleter> data_;
};

}  // namespace libra
