#include "storage/save_vote.h"

#include <algorithm>

namespace libra::storage {

void merge(SaveVote& vote, SaveVote other) {
  merge(vote.failure, std::move(other.failure));
  vote.step_ranks.merge(other.step_ranks);
  while (vote.step_ranks.size() > 2) vote.step_ranks.erase(std::next(vote.step_ranks.begin()));
  vote.message_balance += other.message_balance;
  vote.has_state = vote.has_state || other.has_state;
  vote.is_image = vote.is_image || other.is_image;
  vote.is_repeated_failure = vote.is_repeated_failure || other.is_repeated_failure;
  if (vote.warning.empty()) vote.warning = std::move(other.warning);
  vote.call_digest.resize(std::max(vote.call_digest.size(), other.call_digest.size()));
  for (std::size_t index = 0; index < other.call_digest.size(); ++index)
    vote.call_digest[index] += other.call_digest[index];
}

SaveVerdict evaluate_vote(const SaveVote& vote) {
  if (vote.failure) return {.failure = vote.failure, .is_repeated_failure = vote.is_repeated_failure};
  if (std::any_of(vote.call_digest.begin(), vote.call_digest.end(), [](std::uint64_t sum) { return sum != 0; })) {
    return {Failure{ErrorClass::kNotSame, "collective mismatch"}, vote.call_digest};
  }
  if (vote.step_ranks.size() > 1) {
    const auto& [low_step, low_rank] = *vote.step_ranks.begin();
    const auto& [high_step, high_rank] = *vote.step_ranks.rbegin();
    return {Failure{ErrorClass::kNotSame, format_text("rank {} passed step={}, but rank {} passed step={}", low_rank,
                                                      low_step, high_rank, high_step)}};
  }
  if (vote.message_balance != 0) {
    return {Failure{
        ErrorClass::kOther,
        format_text("a message crosses the save: {} sent before it had not been received", vote.message_balance)}};
  }
  return {};
}

}  // namespace libra::storage
