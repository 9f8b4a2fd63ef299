#pragma once

#include "membership/job.h"

namespace libra {

struct HostMove {
  Member source;
  std::optional<Member> destination;  // a standby; by default the one with the fewest faults

  LIBRA_FIELDS(source, destination)
};

struct MoveRequest {
  // Without any, the standbys take the nodes that share a host.
  std::vector<HostMove> hosts;
  // The sources leave the job, and the other nodes take their ranks if no standby is left. Otherwise they become
  // spares.
  bool is_drain = false;
  std::string reason;  // for the message, such as "libra drain"

  LIBRA_FIELDS(hosts, is_drain, reason)
};

// What the agent of node 0 has found out for a move.
struct MoveConditions {
  Placement logical_nodes;
  std::set<std::uint64_t> responsive_incarnations;  // of the standbys that have just answered
  std::map<std::uint64_t, std::string> objections;  // by incarnation, why such a standby can take no node
};

}  // namespace libra
