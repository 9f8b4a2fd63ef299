#include "base/rank_set.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

namespace libra {
namespace {

constexpr int kWordBitCount = 64;

}  // namespace

RankSet::RankSet(std::span<const int> ranks) {
  if (ranks.empty()) return;
  Words words(std::ranges::max(ranks) / kWordBitCount + 1);
  for (const int rank : ranks) words[rank / kWordBitCount] |= std::uint64_t{1} << rank % kWordBitCount;
  runs_ = compress_words(words);
}

std::vector<int> RankSet::list_ranks() const {
  std::vector<int> ranks;
  int first_rank = 0;
  for (std::uint64_t word : expand_runs()) {
    for (; word != 0; word &= word - 1) ranks.push_back(first_rank + std::countr_zero(word));
    first_rank += kWordBitCount;
  }
  return ranks;
}

bool RankSet::merge(const RankSet& other) {
  if (other.is_empty()) return false;
  Words words = expand_runs();
  const Words other_words = other.expand_runs();
  words.resize(std::max(words.size(), other_words.size()));
  std::transform(other_words.begin(), other_words.end(), words.begin(), words.begin(), std::bit_or());
  const std::vector<Run> previous_runs = std::exchange(runs_, compress_words(words));
  return runs_ != previous_runs;
}

void RankSet::subtract(const RankSet& other) {
  Words words = expand_runs();
  const Words other_words = other.expand_runs();
  for (std::size_t index = 0; index < std::min(words.size(), other_words.size()); ++index) {
    words[index] &= ~other_words[index];
  }
  runs_ = compress_words(words);
}

std::vector<RankSet::Run> RankSet::compress_words(std::span<const std::uint64_t> words) {
  std::vector<Run> runs;
  for (const std::uint64_t word : words) {
    if (runs.empty() || runs.back().word != word) runs.push_back({word});
    ++runs.back().count;
  }
  if (!runs.empty() && runs.back().word == 0) runs.pop_back();
  return runs;
}

RankSet::Words RankSet::expand_runs() const {
  Words words;
  for (const Run& run : runs_) words.insert(words.end(), run.count, run.word);
  return words;
}

}  // namespace libra
