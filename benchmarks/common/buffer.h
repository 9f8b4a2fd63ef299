#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <new>
#include <span>

namespace benchmarks {

// Page-aligned, resident memory, so that no timing depends on the allocator's alignment or on page faults.
class Buffer {
 public:
  explicit Buffer(std::size_t word_count) : words_(new (kAlignment) double[word_count + 1]), word_count_(word_count) {
    std::ranges::fill(get_words(), -1.0);
  }

  double* data() const { return words_.get(); }
  int size() const { return static_cast<int>(word_count_); }
  double& operator[](std::size_t index) const { return words_.get()[index]; }
  std::span<double> get_words() const { return {data(), word_count_}; }

 private:
  static constexpr std::align_val_t kAlignment{4096};

  struct Deleter {
    void operator()(double* words) const { ::operator delete[](words, kAlignment); }
  };

  std::unique_ptr<double, Deleter> words_;
  std::size_t word_count_;
};

}  // namespace benchmarks
