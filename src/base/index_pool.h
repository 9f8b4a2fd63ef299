#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace libra {

// Holds objects at stable addresses and identifies them by 32-bit indices. The last freed index is reused first.
template <typename T>
class IndexPool {
 public:
  // The object at the returned index is value-initialized.
  std::uint32_t allocate() {
    if (!free_indices_.empty()) {
      const std::uint32_t index = free_indices_.back();
      free_indices_.pop_back();
      return index;
    }
    if (end_index_ % kChunkSize == 0) chunks_.push_back(std::make_unique<T[]>(kChunkSize));
    return end_index_++;
  }

  void free(std::uint32_t index) {
    (*this)[index] = T{};
    free_indices_.push_back(index);
  }

  T& operator[](std::uint32_t index) const { return chunks_[index / kChunkSize][index % kChunkSize]; }
  // All indices ever allocated are below this one.
  std::uint32_t get_end_index() const { return end_index_; }
  std::uint32_t get_size() const { return end_index_ - static_cast<std::uint32_t>(free_indices_.size()); }

 private:
  static constexpr std::uint32_t kChunkSize = 64;

  std::vector<std::unique_ptr<T[]>> chunks_;
  std::vector<std::uint32_t> free_indices_;
  std::uint32_t end_index_ = 0;
};

}  // namespace libra
