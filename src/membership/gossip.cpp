#include "membership/gossip.h"

#include <string_view>

namespace libra::membership {
namespace {

constexpr std::size_t kMaxNoticeCount = 64;

}  // namespace

StopKind get_stop_kind(const Cause& cause) {
  const auto* reported_cause = std::get_if<StopCause>(&cause);
  return reported_cause != nullptr ? reported_cause->kind : StopKind::kFailure;
}

Gossip::Gossip(AgentRuntime& runtime, const View& view, const std::vector<int>& neighbors)
    : runtime_(runtime),
      view_(view),
      neighbors_(neighbors),
      stop_state_{.checkpoint = view.roster.checkpoint, .input = view.roster.input} {}

bool Gossip::merge_stop_state(const StopState& other) {
  bool has_changed = other.has_deadlock && !stop_state_.has_deadlock;
  stop_state_.has_deadlock |= other.has_deadlock;
  has_changed |= other.has_succeeded && !stop_state_.has_succeeded;
  stop_state_.has_succeeded |= other.has_succeeded;
  if (other.cause && (!stop_state_.cause || get_stop_kind(*other.cause) < get_stop_kind(*stop_state_.cause))) {
    stop_state_.cause = other.cause;
    has_changed = true;
  }
  for (const int index : other.exited_members) has_changed |= stop_state_.exited_members.insert(index).second;
  if (other.checkpoint.version > stop_state_.checkpoint.version) {
    stop_state_.checkpoint = other.checkpoint;
    runtime_.host.handle_checkpoint(other.checkpoint);
    has_changed = true;
  }
  for (const auto& destination : other.move_destinations)
    has_changed |= stop_state_.move_destinations.insert(destination).second;
  has_changed |= other.input > stop_state_.input;
  stop_state_.input = std::max(stop_state_.input, other.input);
  if (has_changed) flood_update({stop_state_});
  return stop_state_.failed_ranks.merge(other.failed_ranks) || has_changed;
}

void Gossip::merge_notices(const Notices& notices) {
  GossipUpdate update;
  for (const auto& [id, notice] : notices) {
    const bool is_too_old = notices_.size() == kMaxNoticeCount && id < notices_.begin()->first;
    if (is_too_old || !notices_.emplace(id, notice).second) continue;
    if (notices_.size() > kMaxNoticeCount) notices_.erase(notices_.begin());
    update.notices.emplace(id, notice);
    runtime_.host.deliver_notice(notice);
  }
  if (!update.notices.empty()) flood_update(update);
}

void Gossip::broadcast_notice(Bytes notice) {
  const std::uint64_t lamport_time = notices_.empty() ? 1 : notices_.rbegin()->first.first + 1;
  Notices notices;
  notices.emplace(NoticeId{lamport_time, runtime_.get_header().sender_index}, std::move(notice));
  merge_notices(notices);
}

void Gossip::send_state(int member_index) {
  runtime_.send(view_.get_member(member_index), GossipUpdate{stop_state_, notices_});
}

// Concurrent causes of one kind are equivalent, so the digest covers only the kind.
std::uint64_t Gossip::compute_digest() const {
  const int kind = stop_state_.cause ? static_cast<int>(get_stop_kind(*stop_state_.cause)) : -1;
  Bytes summary = encode(std::tie(kind, stop_state_.has_deadlock, stop_state_.exited_members, stop_state_.checkpoint,
                                  stop_state_.input, stop_state_.has_succeeded));
  for (const auto& [id, notice] : notices_) codec::write_value(summary, id);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(summary.data()), summary.size()});
}

void Gossip::flood_update(const GossipUpdate& update) {
  for (const int neighbor : neighbors_) {
    if (!stop_state_.exited_members.contains(neighbor)) runtime_.send(view_.get_member(neighbor), update);
  }
}

}  // namespace libra::membership
