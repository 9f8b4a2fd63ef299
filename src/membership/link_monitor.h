// Heartbeats with the overlay neighbors and the linked nodes. Costs one message per peer and tick.
//
// In addition, each member contacts the likely coordinators, members 0 and 1, every 20 s. A coordinator thus has a
// resolved route to every member when it starts to poll.
//
// The silence of a link is the longer of its two directions, so both ends notice a one-way cut. A data link
// that the network blocks while heartbeats pass counts as silent too, but only after a delay.
#pragma once

#include "membership/leases.h"

namespace libra::membership {

class LinkMonitor {
 public:
  LinkMonitor(AgentRuntime& runtime, const View& view, const std::vector<int>& neighbors, const Leases& leases);

  void set_linked_nodes(const std::vector<int>& node_indices);
  void send_heartbeats(std::uint64_t gossip_digest);
  // `member_index` is an overlay neighbor or a linked node.
  void send_heartbeat(int member_index, std::uint64_t gossip_digest);
  void handle_heartbeat(int sender_index, const Heartbeat& heartbeat, std::uint64_t gossip_digest);
  void record_blockage(int node_index, Duration blocked_time);

  // A pause that ends just after the failure timeout escapes the sampling of the others. Returns its duration, if a
  // peer ran meanwhile, once their verdict would have arrived.
  std::optional<Duration> find_own_pause() const;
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

  struct Blockage {
    TimePoint report_time;
    Duration blocked_time{};
  };

  struct Pause {
    TimePoint end_time;
    Duration duration;
    bool has_witness = false;
  };

  void detect_own_pause();
  std::map<int, double> list_blockage_silences_s() const;
  void send_keepalives(std::uint64_t gossip_digest);
  std::int64_t get_keepalive_period() const;
  double get_silence_s(const Link& link) const;

  AgentRuntime& runtime_;
  const View& view_;
  const Leases& leases_;
  std::map<int, Link> links_;
  std::map<int, Blockage> blockages_;  // by node index
  TimePoint active_host_time_;
  std::optional<Pause> pause_;
  TimePoint heard_time_;
  std::int64_t keepalive_period_;
};

}  // namespace libra::membership
