// A host whose ranks stay in a move keeps their processes. They are frozen at the end of one attempt, and the next one
// adopts them. Held ranks stand for images: they run again only at the release that restored ranks wait for, and they
// exit if their image socket closes before it.
#pragma once

#include "agent/images/image_channels.h"
#include "agent/ranks/rank_supervisor.h"

namespace libra {

// The agent's ends of all that the processes have inherited.
struct HeldRanks {
  std::vector<NodeSegment> segments;
  RankSupervisor::Connections connections;
  ImageChannels::Connections image_connections;
  std::map<int, ControlSocket> broker_sockets;  // by rank
  FileDescriptor journal_state;
};

}  // namespace libra
