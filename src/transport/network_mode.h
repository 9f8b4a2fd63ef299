#pragma once

#include <cstdint>

namespace libra {

// The value of --network: how packets travel between ranks of different nodes (journal/rank-sockets.md).
enum class NetworkMode : std::uint8_t {
  kAuto,    // whichever suits the job's shape
  kAgent,   // always through both agents
  kDirect,  // frequent peers connect to each other
};

// The values of --fabric that name no provider.
inline constexpr const char* kAutomaticFabric = "auto";
inline constexpr const char* kNoFabric = "none";

}  // namespace libra
