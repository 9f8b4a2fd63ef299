#include "membership/acceptor.h"

namespace libra::membership {

void Acceptor::load_record(ByteView bytes) {
  try {
    VoteRecord record = decode<VoteRecord>(bytes);
    if (record.parameter_digest == context_.options.parameter_digest) record_ = std::move(record);
  } catch (const Error&) {
    record_ = {};
  }
}

void Acceptor::begin_epoch(const VoterId& voter, std::vector<std::string> peer_addresses) {
  record_ = {context_.options.parameter_digest, {voter}, std::move(peer_addresses)};
  waiting_proposers_.clear();
  is_dirty_ = true;
  persist_and_reply();
}

void Acceptor::handle_request(const Header& header, const VoteRequest& request) {
  Vote& vote = record_.vote;
  if (header.job_id != vote.voter.job_id || header.epoch != vote.voter.epoch) return;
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
  context_.vote_write_time.reset();
  persist_and_reply();
}

void Acceptor::persist_and_reply() {
  if (context_.vote_write_time) return;
  if (is_dirty_) {
    is_dirty_ = false;
    context_.vote_write_time = context_.get_time();
    context_.host.persist_record(encode(record_));
    return;
  }
  for (const auto& [index, proposer] : waiting_proposers_) context_.send(proposer, record_.vote);
  waiting_proposers_.clear();
}

}  // namespace libra::membership
