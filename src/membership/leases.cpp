#include "membership/leases.h"

#include <utility>

namespace libra::membership {
namespace {

using namespace std::chrono_literals;

// Allows for clocks whose rates differ, and for the delivery of the signals that stop a rank.
constexpr double kSafetyFactor = 1.02;
// A neighbor that has heard nothing for this many ticks gets no reply either, so its timestamps only delay a restart.
constexpr int kOneWaySilenceTicks = 4;

}  // namespace

// The excess over the timeout is the time for the verdict and for the shortened grace period. The only node of a job,
// or one of only two agents that cannot be rerun, is replaced only after its ranks have ended or its agent has exited.
Duration compute_lease_duration(const JobOptions& options) {
  const Duration timeout = options.failure_timeout;
  const int node_count = options.placement.get_node_count();
  const bool needs_proof_of_exit = node_count == 1 || (options.get_slot_count() == 2 && !options.can_hosts_rejoin);
  if (timeout == 0s || options.max_restarts == 0 || needs_proof_of_exit) return 0s;
  return timeout + std::clamp<Duration>(timeout / 2, 2s, 5s);
}

Leases::Leases(AgentRuntime& runtime, const View& view, const StopState& stop_state, LocalAttempt& attempt)
    : runtime_(runtime),
      view_(view),
      stop_state_(stop_state),
      attempt_(attempt),
      duration_s_(view.get_node_count() == 1 ? 0 : convert_to_seconds(compute_lease_duration(runtime.options))),
      entry_time_s_(runtime.get_lease_time_s()),
      lease_{.start_time_s = entry_time_s_ + view.start_delay_s, .expiry_time_s = kNoEvidence},
      quorum_lease_(runtime, view.get_member_count()) {
  if (is_enabled()) neighbor_lease_.emplace(runtime, view.get_node_count(), runtime.get_header().sender_index);
}

std::vector<int> Leases::start() {
  if (!is_enabled()) {
    add_evidence(std::numeric_limits<double>::infinity());
    return {};
  }
  // This process is older than the first view, so the first ranks need not wait for their neighbors.
  if (view_.roster.epoch == 1) add_evidence(runtime_.get_creation_time_s());
  return neighbor_lease_->list_neighbors();
}

std::optional<NeighborRenewal> Leases::create_renewal(int member_index) const {
  return is_enabled() ? neighbor_lease_->create_renewal(member_index) : std::nullopt;
}

std::vector<int> Leases::handle_heartbeat(int sender_index, const Heartbeat& heartbeat) {
  if (!is_enabled() || !heartbeat.renewal) return {};
  const bool is_two_way = heartbeat.silence_s < convert_to_seconds(kOneWaySilenceTicks * runtime_.get_tick());
  std::vector<int> recipients =
      neighbor_lease_->handle_renewal(sender_index, *heartbeat.renewal, is_two_way && !is_sealed_);
  add_evidence(neighbor_lease_->get_evidence_s());
  return recipients;
}

std::optional<LeaseReply> Leases::answer_poll(int sender_index, const Poll& poll) {
  if (!is_enabled() || !poll.offer) return std::nullopt;
  add_evidence(poll.offer->evidence_s.value_or(kNoEvidence));
  if (poll.offer->should_seal && !std::exchange(is_sealed_, true)) attempt_.end_lease();
  LeaseReply reply{runtime_.get_lease_time_s()};
  if (is_sealed_) {
    reply.seal = create_seal();
  } else if (poll.hears_recipient) {
    reply.endorsed_timestamp_s = poll.offer->timestamp_s;
    endorsement_times_s_[sender_index] = reply.timestamp_s;
  }
  return reply;
}

void Leases::prepare_offers() {
  if (is_enabled() && !is_requesting_seals_) quorum_lease_.update_evidence(!stop_state_.exited_members.empty());
}

std::optional<LeaseOffer> Leases::create_offer(int member_index) const {
  if (!is_enabled() || !stop_state_.cause) return std::nullopt;
  return LeaseOffer{runtime_.get_lease_time_s(), quorum_lease_.find_evidence_s(member_index), is_requesting_seals_};
}

bool Leases::handle_reply(int sender_index, const LeaseReply& reply) {
  if (!is_requesting_seals_) quorum_lease_.handle_reply(sender_index, reply);
  return reply.seal && seals_.insert_or_assign(sender_index, *reply.seal).second;
}

bool Leases::request_seals() { return !std::exchange(is_requesting_seals_, true); }

std::optional<double> Leases::find_start_delay_s(const std::vector<int>& lost_node_indices,
                                                 const Electorate& electorate) const {
  // The nodes that the previous epochs lost may still have leases.
  double delay_s = std::max(lease_.start_time_s - runtime_.get_lease_time_s(), 0.0);
  if (!is_enabled() || lost_node_indices.empty()) return delay_s;
  const std::optional<double> endorsement_age_s = bound_endorsement_age_s(electorate);
  if (!is_requesting_seals_ || !endorsement_age_s) return std::nullopt;

  std::map<int, const Seal*> node_seals;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (seals_.contains(index)) {
      node_seals[index] = &seals_.at(index);
    } else if (stop_state_.exited_members.contains(index)) {
      node_seals[index] = nullptr;
    }
  }
  // Only a node that seals or has exited limits the evidence between neighbors.
  if (node_seals.empty()) node_seals[lost_node_indices.front()] = nullptr;
  const std::vector<double> neighbor_ages_s = bound_evidence_ages_s(runtime_, view_.get_node_count(), node_seals);
  const double view_age_s = runtime_.get_lease_time_s() - entry_time_s_;
  for (const int index : lost_node_indices) {
    const double neighbor_age_s = node_seals.contains(index) ? 0 : neighbor_ages_s[index];
    const double age_s =
        std::min({neighbor_age_s, quorum_lease_.get_evidence_age_s(index), *endorsement_age_s, view_age_s});
    delay_s = std::max(delay_s, kSafetyFactor * duration_s_ - age_s);
  }
  return delay_s;
}

// A sealed node may count as lost, so it must not extend its own lease either.
void Leases::add_evidence(double evidence_s) {
  if (is_sealed_ || evidence_s + duration_s_ <= lease_.expiry_time_s) return;
  lease_.expiry_time_s = evidence_s + duration_s_;
  attempt_.renew_lease(lease_);
}

Seal Leases::create_seal() const {
  Seal seal{neighbor_lease_->list_timestamp_ages_s()};
  for (const auto& [index, time_s] : endorsement_times_s_) {
    seal.coordinator_ages_s[index] = runtime_.get_lease_time_s() - time_s;
  }
  return seal;
}

// Bounds the age of the evidence from other coordinators. Each of their quorums shares a member with the voters, but a
// later process with a member's vote record does not know what that member endorsed.
std::optional<double> Leases::bound_endorsement_age_s(const Electorate& electorate) const {
  double age_s = std::numeric_limits<double>::infinity();
  std::set<int> sealed_voters;
  for (const auto& [index, voter] : electorate.voters) {
    if (!voter.is_original) continue;
    if (!seals_.contains(index)) return std::nullopt;
    sealed_voters.insert(index);
    for (const auto& [coordinator_index, coordinator_age_s] : seals_.at(index).coordinator_ages_s) {
      if (coordinator_index != runtime_.get_header().sender_index) age_s = std::min(age_s, coordinator_age_s);
    }
  }
  return electorate.is_quorum(sealed_voters) ? age_s : 0;
}

}  // namespace libra::membership
