// The agents outside the view that get the job's outcome: the overlay neighbors that the job went on without, and per
// slot the last standby. Unlike in the RequesterTable, an entry outlasts both an epoch and a pause of its agent.
//
// The connection to each stays open, since a paused agent completes no handshake. Its kernel accepts the outcome, which
// the agent finds when it resumes, also after the others have exited. Messages as keepalives would fill its buffer.
#pragma once

#include <algorithm>

#include "membership/agent_runtime.h"

namespace libra::membership {

class NonMemberTable {
 public:
  explicit NonMemberTable(AgentRuntime& runtime) : runtime_(runtime) {}

  void record_standby(const Member& standby) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.member.address == standby.address || (entry.request_time && entry.member.slot == standby.slot);
    });
    entries_.push_back({standby, runtime_.get_time()});
  }

  // `neighbors` are those of the epoch before `view`.
  void update_members(const std::vector<Member>& neighbors, const View& view) {
    for (const Member& neighbor : neighbors) entries_.push_back({neighbor});
    std::erase_if(entries_,
                  [&](const Entry& entry) { return view.find_member(&Member::address, entry.member.address); });
    keep_connections_open();
  }

  void remove_member(const std::string& address) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.member.address == address; });
  }

  void handle_tick() {
    if (runtime_.get_elapsed(keepalive_time_) >= kKeepaliveInterval) keep_connections_open();
  }

  void send_to_all(const Payload& payload) {
    for (const Entry& entry : entries_) runtime_.send(entry.member, payload);
  }

  std::vector<Member> list_members() const {
    std::vector<Member> members;
    members.reserve(entries_.size());
    for (const Entry& entry : entries_) members.push_back(entry.member);
    return members;
  }

  // The standbys that have asked for admission within the failure timeout.
  std::vector<Member> list_live_standbys() const {
    std::vector<Member> standbys;
    for (const Entry& entry : entries_) {
      if (entry.request_time && runtime_.get_elapsed(*entry.request_time) < runtime_.get_silence_limit())
        standbys.push_back(entry.member);
    }
    return standbys;
  }

 private:
  struct Entry {
    Member member;
    std::optional<TimePoint> request_time;
  };

  void keep_connections_open() {
    keepalive_time_ = runtime_.get_time();
    for (const Entry& entry : entries_) runtime_.host.keep_connection_open(entry.member.address);
  }

  AgentRuntime& runtime_;
  std::vector<Entry> entries_;
  TimePoint keepalive_time_;
};

}  // namespace libra::membership
