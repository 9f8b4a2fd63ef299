// The role of a node in join mode between the success of its ranks and the end of the last copy to the archive. It
// keeps the spares and standbys waiting, since their exit statuses must cover that copy too.
#pragma once

#include <algorithm>

#include "membership/agent_runtime.h"

namespace libra::membership {

struct CopyWait {
  JobEnd end;
  int node_count = 0;
  std::vector<Member> recipients;       // the spares and standbys that this node informs
  std::vector<Member> live_recipients;  // those that must acknowledge the outcome

  // Returns whether the sender of `message` is no node, and so must not get the outcome yet.
  bool handle_message(AgentRuntime& runtime, const Message& message) const {
    const Header& header = message.header;
    const bool is_member = header.job_id == runtime.get_header().job_id && header.epoch == runtime.get_header().epoch &&
                           header.sender_index >= 0;
    if (is_member && header.sender_index < node_count) return false;
    const auto* heartbeat = std::get_if<Heartbeat>(&message.payload);
    if (is_member && heartbeat != nullptr && !heartbeat->is_reply) {
      runtime.send(header.sender, Heartbeat{true, 0, heartbeat->gossip_digest});
    } else if (std::holds_alternative<JoinRequest>(message.payload) &&
               std::ranges::count(recipients, header.sender.incarnation, &Member::incarnation) > 0) {
      runtime.send(header.sender, JoinReply{.is_job_running = true});
    }
    return true;
  }
};

}  // namespace libra::membership
