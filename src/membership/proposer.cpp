#include "membership/proposer.h"

#include <algorithm>
#include <utility>

namespace libra::membership {

bool Electorate::is_quorum(const std::set<int>& member_indices) const {
  const auto twice_count = 2 * std::ssize(member_indices);
  if (twice_count != member_count) return twice_count > member_count;
  return has_exited_member &&
         std::ranges::all_of(member_indices, [&](int index) { return voters.at(index).is_original; });
}

bool Electorate::can_form_quorum() const {
  std::set<int> member_indices;
  for (const auto& [index, voter] : voters) member_indices.insert(index);
  return is_quorum(member_indices);
}

std::set<int> Electorate::list_original_voters() const {
  std::set<int> member_indices;
  for (const auto& [index, voter] : voters) {
    if (voter.is_original) member_indices.insert(index);
  }
  return member_indices;
}

bool Proposer::is_idle() const { return !request_ && runtime_.get_time() >= deadline_; }

void Proposer::start_ballot(Electorate electorate, RestartPlan plan) {
  electorate_ = std::move(electorate);
  plan_ = std::move(plan);
  plan_ballot_ = {};
  start_time_ = runtime_.get_time();
  request_ = VoteRequest{{++highest_round_, runtime_.get_header().sender_index}};
  supporters_.clear();
  deadline_ = runtime_.get_time() + runtime_.get_silence_limit();
  send_requests();
}

void Proposer::handle_tick() {
  if (!request_) return;
  if (runtime_.get_time() >= deadline_) {
    back_off();
  } else if (!request_->plan && can_end_first_phase()) {
    start_second_phase();
  } else {
    send_requests();
  }
}

std::optional<RestartPlan> Proposer::handle_vote(const Member& sender, const Vote& vote) {
  const auto voter = electorate_.voters.find(vote.voter.member_index);
  if (!request_ || voter == electorate_.voters.end() || voter->second.process != sender) return std::nullopt;
  if (vote.promised_ballot > request_->ballot) {
    highest_round_ = std::max(highest_round_, vote.promised_ballot.first);
    back_off();
    return std::nullopt;
  }
  const bool is_second_phase = request_->plan.has_value();
  if ((is_second_phase ? vote.accepted_ballot : vote.promised_ballot) != request_->ballot) return std::nullopt;
  if (!is_second_phase && vote.accepted_plan && vote.accepted_ballot > plan_ballot_) {
    plan_ = *vote.accepted_plan;
    plan_ballot_ = vote.accepted_ballot;
  }
  supporters_.insert(voter->first);
  if (!electorate_.is_quorum(supporters_)) return std::nullopt;
  if (is_second_phase) return std::exchange(request_, std::nullopt)->plan;
  if (can_end_first_phase()) start_second_phase();
  return std::nullopt;
}

// A record from a disk may have lost an accepted plan that an original voter still has. So a quorum that needs such
// records waits for the other original voters, but not for one whose disk stalls.
bool Proposer::can_end_first_phase() const {
  if (!electorate_.is_quorum(supporters_)) return false;
  std::set<int> original_voters = electorate_.list_original_voters();
  const auto missing_count = std::erase_if(original_voters, [this](int index) { return !supporters_.contains(index); });
  return missing_count == 0 || electorate_.is_quorum(original_voters) ||
         runtime_.get_elapsed(start_time_) >= runtime_.get_silence_limit() / 2;
}

void Proposer::start_second_phase() {
  request_->plan = plan_;
  supporters_.clear();
  deadline_ = runtime_.get_time() + runtime_.get_silence_limit();
  send_requests();
}

void Proposer::send_requests() {
  for (const auto& [index, voter] : electorate_.voters) {
    request_->voter_index = index;
    if (!supporters_.contains(index)) runtime_.send(voter.process, *request_);
  }
}

// The backoff grows, so that of two competing proposers one completes even on a slow disk.
void Proposer::back_off() {
  request_.reset();
  lost_ballot_count_ = std::min(lost_ballot_count_ + 1, 4);
  const Duration longest_backoff = runtime_.get_tick() * (2 << lost_ballot_count_);
  deadline_ = runtime_.get_time() + std::chrono::duration_cast<Duration>(longest_backoff * runtime_.draw_fraction());
}

}  // namespace libra::membership
