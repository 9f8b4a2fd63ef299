// Seeded, non-zero message contents that change with every step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace benchmarks {

// The SplitMix64 output function applied to `seed` advanced by `index`.
constexpr std::uint64_t compute_hash(std::uint64_t seed, std::uint64_t index) {
  std::uint64_t value = seed + (index + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

struct Step {
  std::int64_t index;
  std::uint64_t seed;
  // An untimed step that writes and checks every word. A timed step touches one word per cache line, so that every
  // line has to move between cores but the benchmark's own work stays small.
  bool is_exhaustive;
};

// Words are integers below 2^53, so a sum over ranks is exact in any order.
class Payload {
 public:
  // Describes the sum of `term_count` payloads whose keys add up to `key_sum`; by default a single payload.
  Payload(const Step& step, std::int64_t key_sum, int term_count = 1)
      : step_(step),
        term_count_(term_count),
        stamp_(term_count * static_cast<std::int64_t>(1 + (compute_hash(~step.seed, step.index) >> 32)) + key_sum) {}

  double get_word(std::size_t index) const {
    if (!step_.is_exhaustive) return stamp_;
    return stamp_ + term_count_ * static_cast<double>(compute_hash(step_.seed, index) >> kNoiseShift);
  }

  // Calls `visit(index, word)` for the words that the step touches, which include the last one.
  template <typename Visitor>
  void visit_words(std::size_t word_count, Visitor visit) const {
    if (step_.is_exhaustive) {
      for (std::size_t index = 0; index < word_count; ++index) visit(index, get_word(index));
    } else if (const double stamp = stamp_; word_count > 0) {
      for (std::size_t index = 0; index + 1 < word_count; index += kWordsPerCacheLine) visit(index, stamp);
      visit(word_count - 1, stamp);
    }
  }

  void write_words(std::span<double> words) const {
    visit_words(words.size(), [&](std::size_t index, double word) { words[index] = word; });
  }

  std::int64_t count_mismatches(std::span<const double> words) const {
    std::int64_t mismatch_count = 0;
    visit_words(words.size(), [&](std::size_t index, double word) { mismatch_count += words[index] != word; });
    return mismatch_count;
  }

 private:
  static constexpr std::size_t kWordsPerCacheLine = 8;
  // 38 bits of noise leave room for a sum over 16,384 ranks.
  static constexpr int kNoiseShift = 26;

  Step step_;
  int term_count_;
  double stamp_;
};

}  // namespace benchmarks
