// Heartbeats with the overlay neighbors and the linked nodes. Costs one message per peer and tick.
//
// In addition, each member contacts the likely coordinators, members 0 and 1, every 20 s. A coordinator thus has a
// resolved route to every member when it starts to poll.
//
// The silence of a link is the longer of its two directions, so both ends notice a one-way cut.
#pragma once

#include "membership/leases.h"

namespace libra::membership {

class LinkMonitor {
 public:
  LinkMonitor(Context& context, const View& view, const std::vector<int>& neighbors, const Leases& leases);

  void set_linked_nodes(const std::vector<int>& node_indices);
  void send_heartbeats(std::uint64_t gossip_digest);
  // `member_index` is an overlay neighbor or a linked node.
  void send_heartbeat(int member_index, std::uint64_t gossip_digest);
  void handle_heartbeat(int sender_index, const Heartbeat& heartbeat, std::uint64_t gossip_digest);

  // The links that have been silent for a quarter of the failure timeout or longer, by member index.
  std::map<int, double> list_silences_s() const;
  // Durations are in units of the failure timeout.
  double get_relative_silence(int member_index) const;
  double get_longest_relative_node_silence() const;
  // The time since any peer was last heard.
  Duration get_isolation() const;

 private:
  struct Link {
    TimePoint heard_time;
    double reported_silence_s = 0;
    bool is_overlay = false;
  };

  void send_keepalives(std::uint64_t gossip_digest);
  std::int64_t get_keepalive_period() const;
  double get_silence_s(const Link& link) const;

  Context& context_;
  const View& view_;
  const Leases& leases_;
  std::map<int, Link> links_;
  TimePoint heard_time_;
  std::int64_t keepalive_period_;
};

}  // namespace libra::membership
