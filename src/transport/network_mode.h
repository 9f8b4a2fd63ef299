#pragma once

#include <cstdint>

namespace libra {

// The value of --network: how packets travel between ranks of different nodes (journal/rank-sockets.md).
enum class NetworkMode : std::uint8_t {
  kAuto,    // whichever suits the job's shape
  kAgent,   // always through both agents
  kDirect,  // frequent peers connect to each other
};

class NodeSegment;

// A pair of ranks gets a link only if this holds on both nodes.
bool should_use_direct_links(const NodeSegment& segment);

// The job's processes on this host, without agents that direct links leave idle.
int count_busy_processes(const NodeSegment& segment);

}  // namespace libra
