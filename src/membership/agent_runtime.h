// What all parts of one agent's state machine share: options, clock, randomness and the outgoing messages.
#pragma once

#include <deque>
#include <random>

#include "membership/membership.h"
#include "membership/messages.h"

namespace libra::membership {

// Below the idle timeouts of the mesh, and of common overlay networks and neighbor caches.
inline constexpr Duration kKeepaliveInterval = std::chrono::seconds(20);

class AgentRuntime {
 public:
  AgentRuntime(JobOptions job_options, MembershipHost& membership_host);

  // Protocol time excludes this process's own pauses: it advances by at most two ticks between two events. So a
  // suspended or starved agent does not attribute the gap to its peers.
  TimePoint get_time() const { return time_; }
  Duration get_elapsed(TimePoint start) const { return time_ - start; }
  void advance_time();
  // Lease time includes every pause.
  double get_lease_time_s() const { return host.get_lease_time_s(); }
  double get_creation_time_s() const { return creation_time_s_; }  // in lease time

  // The failure timeout, or its default if verdicts are disabled.
  Duration get_silence_limit() const;
  // The period of heartbeats, polls and retransmissions.
  Duration get_tick() const { return tick_; }

  bool is_vote_stalled() const { return vote_write_time && get_elapsed(*vote_write_time) >= get_silence_limit(); }

  std::uint64_t draw_id();  // never 0
  double draw_fraction();   // in (0, 1]

  const Header& get_header() const { return header_; }
  const Member& get_self() const { return header_.sender; }
  void take_standby_slot() { header_.sender.slot += options.get_slot_count(); }
  void set_epoch(const Roster& roster, int member_index);

  // The latest epoch of that job that any message has shown.
  std::uint64_t get_highest_epoch(std::uint64_t job_id) const;
  void record_epochs(const Message& message);

  void send(const Member& recipient, Payload payload);
  void send_to_address(const std::string& address, Payload payload);
  // Messages from this agent to itself bypass the host.
  std::optional<Message> take_local_message();

  const JobOptions options;
  MembershipHost& host;
  std::optional<TimePoint> vote_write_time;  // when the pending write of the vote record began

 private:
  std::mt19937_64 random_;
  Duration tick_;
  Header header_;
  double creation_time_s_ = get_lease_time_s();
  TimePoint time_;
  TimePoint host_time_;
  std::deque<Message> local_messages_;
  std::map<std::uint64_t, std::uint64_t> highest_epochs_;  // by job id
};

}  // namespace libra::membership
