#include "membership/acceptor.h"

#include <algorithm>

namespace libra::membership {
namespace {

constexpr std::size_t kMaxPastJobCount = 8;

}  // namespace

void Acceptor::load_record(ByteView bytes) {
  try {
    VoteRecord record = decode<VoteRecord>(bytes);
    const bool has_same_parameters = record.parameter_digest == runtime_.options.parameter_digest;
    if (!has_same_parameters)
      record = {.past_jobs = std::move(record.past_jobs),
                .past_command = record.past_command,
                .common_command = record.common_command};
    record_ = std::move(record);
  } catch (const Error&) {
    record_ = {};
  }
}

void Acceptor::begin_epoch(const View& view, int member_index, std::vector<std::string> peer_addresses) {
  const VoterId voter{view.roster.job_id, view.roster.epoch, member_index};
  record_ = {runtime_.options.parameter_digest, {voter}, std::move(peer_addresses), std::move(record_.past_jobs)};
  if (view.has_common_command()) record_.common_command = {voter.job_id, runtime_.options.command_digest};
  record_.member_count = view.get_member_count();
  is_closed_ = false;
  waiting_proposers_.clear();
  is_dirty_ = true;
  persist_and_reply();
}

void Acceptor::handle_request(const Header& header, const VoteRequest& request) {
  Vote& vote = record_.vote;
  if (is_closed_ || header.job_id != vote.voter.job_id) return;
  const bool is_record_from_disk = runtime_.get_header().job_id == 0;
  if (is_record_from_disk && runtime_.get_highest_epoch(header.job_id) > header.epoch) return;
  // The proposer has checked the claim: the predecessor died before the first record of this epoch was durable.
  if (is_record_from_disk && header.epoch == vote.voter.epoch + 1) {
    vote = {{header.job_id, header.epoch, request.voter_index}};
    waiting_proposers_.clear();
  }
  if (header.epoch != vote.voter.epoch) return;
  if (request.ballot > vote.promised_ballot) {
    vote.promised_ballot = request.ballot;
    is_dirty_ = true;
  }
  if (request.plan && request.ballot == vote.promised_ballot && request.ballot != vote.accepted_ballot) {
    vote.accepted_ballot = request.ballot;
    vote.accepted_plan = request.plan;
    is_dirty_ = true;
  }
  waiting_proposers_[header.sender_index] = header.sender;
  persist_and_reply();
}

void Acceptor::handle_record_persisted() {
  runtime_.vote_write_time.reset();
  persist_and_reply();
}

bool Acceptor::accept_success() {
  is_closed_ = !record_.vote.accepted_plan;
  return is_closed_;
}

void Acceptor::record_job_end(PastJobEnd end) {
  if (end.job_id != record_.vote.voter.job_id) return;
  const VoterRole role = get_role();
  end.outcome.profile.reset();
  record_ = {.past_jobs = std::move(record_.past_jobs),
             .past_command = {end.job_id, runtime_.options.command_digest},
             .common_command = record_.common_command};
  if (record_.past_jobs.size() >= kMaxPastJobCount) record_.past_jobs.erase(record_.past_jobs.begin());
  record_.past_jobs.push_back(std::move(end));
  is_closed_ = true;
  is_dirty_ = false;
  waiting_proposers_.clear();
  runtime_.host.persist_last_record(encode(record_), role);
}

const PastJobEnd* Acceptor::find_past_job(const Header& header) const {
  if (header.job_id == runtime_.get_header().job_id) return nullptr;
  const auto end = std::ranges::find_if(record_.past_jobs, [&](const PastJobEnd& past_job) {
    return past_job.job_id == header.job_id && past_job.epoch >= header.epoch;
  });
  return end == record_.past_jobs.end() ? nullptr : &*end;
}

VoteClaim Acceptor::create_claim() const {
  const Vote& vote = record_.vote;
  int member_count = record_.member_count;
  if (const std::optional<RestartPlan>& plan = vote.accepted_plan) {
    const auto node_count = runtime_.options.placement.get_node_count() - std::ssize(plan->hosts.vacant_node_numbers);
    member_count = std::min(member_count, static_cast<int>(node_count + std::ssize(plan->spares)));
  }
  return {vote.voter,           record_.incarnations,   vote.promised_ballot != Ballot(),
          record_.past_command, record_.common_command, member_count};
}

VoterRole Acceptor::get_role() const {
  if (runtime_.get_self().slot != runtime_.options.slot) return VoterRole::kStandby;
  return record_.vote.voter.epoch == 1 ? VoterRole::kNewJob : VoterRole::kMember;
}

void Acceptor::persist_and_reply() {
  if (runtime_.vote_write_time) return;
  if (is_dirty_) {
    is_dirty_ = false;
    runtime_.vote_write_time = runtime_.get_time();
    record_.incarnations.insert(runtime_.get_self().incarnation);
    runtime_.host.persist_record(encode(record_), get_role());
    return;
  }
  for (const auto& [index, proposer] : waiting_proposers_) runtime_.send(proposer, record_.vote);
  waiting_proposers_.clear();
}

}  // namespace libra::membership
