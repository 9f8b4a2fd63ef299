// The state that all members of an epoch share: the stop state and the recent notices.
//
// A change is flooded over the overlay, at one message per link. Heartbeats carry a digest of the state, and a
// neighbor with another digest is sent the whole state, so a lost message delays a change by one tick.
#pragma once

#include "membership/agent_runtime.h"

namespace libra::membership {

StopKind get_stop_kind(const Cause& cause);

class Gossip {
 public:
  Gossip(AgentRuntime& runtime, const View& view, const std::vector<int>& neighbors);

  // Keeps the first cause of the earliest-listed kind. Returns whether the state changed.
  bool merge_stop_state(const StopState& other);
  void merge_notices(const Notices& notices);
  void broadcast_notice(Bytes notice);
  void send_state(int member_index);

  const StopState& get_stop_state() const { return stop_state_; }
  std::uint64_t compute_digest() const;

 private:
  void flood_update(const GossipUpdate& update);

  AgentRuntime& runtime_;
  const View& view_;
  const std::vector<int>& neighbors_;
  StopState stop_state_;
  Notices notices_;  // those with the highest ids, so a notice that was dropped is never delivered again
};

}  // namespace libra::membership
