#include "membership/quorum_lease.h"

#include <functional>

namespace libra::membership {

void QuorumLease::handle_reply(int sender_index, const LeaseReply& reply) {
  if (!reply.endorsed_timestamp_s) return;
  Endorser& endorser = endorsers_[sender_index];
  endorser.timestamp.record(reply.timestamp_s, runtime_.get_lease_time_s());
  endorser.offer_time_s = std::max(endorser.offer_time_s, *reply.endorsed_timestamp_s);
}

// As in a ballot, exactly half is a quorum for the offers that follow the exit of another member.
void QuorumLease::update_evidence(bool has_exited_member) {
  if (has_exited_member && !first_exit_time_s_) first_exit_time_s_ = runtime_.get_lease_time_s();
  std::vector<double> times_s(member_count_, kNoEvidence);
  for (const auto& [index, endorser] : endorsers_) times_s[index] = endorser.offer_time_s;
  const auto find_time_s = [&](int endorser_count) {
    std::ranges::nth_element(times_s, times_s.begin() + endorser_count - 1, std::greater());
    return times_s[endorser_count - 1];
  };
  const double half_time_s = find_time_s((member_count_ + 1) / 2);
  const bool is_half_enough = first_exit_time_s_ && half_time_s >= *first_exit_time_s_;
  quorum_time_s_ = is_half_enough ? half_time_s : find_time_s(member_count_ / 2 + 1);
}

std::optional<double> QuorumLease::find_evidence_s(int member_index) const {
  const auto endorser = endorsers_.find(member_index);
  if (endorser == endorsers_.end()) return std::nullopt;
  return endorser->second.timestamp.convert_to_peer_time(quorum_time_s_);
}

double QuorumLease::get_evidence_age_s(int member_index) const {
  const auto endorser = endorsers_.find(member_index);
  const double receipt_time_s = endorser == endorsers_.end() ? kNoEvidence : endorser->second.timestamp.receipt_time_s;
  return runtime_.get_lease_time_s() - std::min(receipt_time_s, quorum_time_s_);
}

}  // namespace libra::membership
