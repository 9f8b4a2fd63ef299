// The overlay neighbors that the job went on without. Each gets a keepalive every 20 s and the job's outcome. The
// kernel of a paused agent accepts those, so the agent finds the outcome when it resumes, also after the others have
// exited.
#pragma once

#include <algorithm>

#include "membership/context.h"

namespace libra::membership {

class ReplacedNeighbors {
 public:
  explicit ReplacedNeighbors(Context& context) : context_(context) {}

  // `neighbors` are those of the epoch before `view`.
  void update_members(const std::vector<Member>& neighbors, const View& view) {
    members_.insert(members_.end(), neighbors.begin(), neighbors.end());
    std::erase_if(members_, [&](const Member& member) { return view.find_member(&Member::slot, member.slot); });
  }

  void remove_member(const std::string& address) {
    std::erase_if(members_, [&](const Member& member) { return member.address == address; });
  }

  void handle_tick() {
    if (context_.get_elapsed(keepalive_time_) < kKeepaliveInterval) return;
    keepalive_time_ = context_.get_time();
    send_to_all(Heartbeat{.is_reply = true});
  }

  void send_to_all(const Payload& payload) {
    for (const Member& member : members_) context_.send(member, payload);
  }

 private:
  Context& context_;
  std::vector<Member> members_;
  TimePoint keepalive_time_;
};

}  // namespace libra::membership
