#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"

namespace libra {

// A set of ranks for messages that may name most of a job: a bitmap, stored as runs of equal 64-bit words.
// It takes 12 bytes per run, so at most 1.5 bits per rank of the job, and a merge takes one step per word.
class RankSet {
 public:
  RankSet() = default;
  // `ranks` are not negative, in any order.
  explicit RankSet(std::span<const int> ranks);

  bool is_empty() const { return runs_.empty(); }
  // In ascending order.
  std::vector<int> list_ranks() const;

  // Returns whether this set has grown.
  bool merge(const RankSet& other);
  void subtract(const RankSet& other);

  bool operator==(const RankSet& other) const = default;
  LIBRA_FIELDS(runs_)

 private:
  using Words = std::vector<std::uint64_t>;

  struct Run {
    std::uint64_t word = 0;
    std::uint32_t count = 0;

    bool operator==(const Run& other) const = default;
    LIBRA_FIELDS(word, count)
  };

  static std::vector<Run> compress_words(std::span<const std::uint64_t> words);
  Words expand_runs() const;

  std::vector<Run> runs_;  // Adjacent runs have different words, and the last word is not zero.
};

}  // namespace libra
