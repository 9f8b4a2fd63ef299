#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "base/codec.h"
#include "network/address.h"

namespace libra {

inline constexpr std::size_t kMaxMessageSize = kMiB;

// Each plane has its own connections, so its messages never queue behind those of another.
enum class Plane : std::uint8_t {
  kMembership,     // The Mesh.
  kData,           // Messages between ranks.
  kStorage,        // Checkpoint fragments and commits.
  kControl,        // Other reliable traffic between agents.
  kDirect,         // Messages between two ranks, which hold the connection themselves.
  kDiskCheck,      // Whether other nodes' disks work.
  kFreeze,         // The rounds that bring all nodes to rest for an image.
  kLinkTest,       // Whether large messages reach other nodes.
  kProgramFiles,   // The copies of the files that images map.
  kMoveRounds,     // The rounds of a move.
  kMoveTransfer,   // Between an old and a new host. The epoch of the channel is a random id.
  kEarlyRecovery,  // Shards for the successor of a suspected node. Spares take part.
};

// Both ends of a connection have the same channel.
struct Channel {
  Plane plane = Plane::kData;
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;

  auto operator<=>(const Channel& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(plane, job_id, epoch)
};

// What the initiator of a connection states about it. The handshake authenticates every field.
struct ConnectionIdentity {
  Channel channel;
  std::int32_t source_node = 0;       // Links only; a rank in the direct plane.
  std::int32_t destination_node = 0;  // Likewise.
  std::uint64_t generation = 0;       // Links only: orders the connections of one link.
  Address source_address;             // Mesh only.

  bool operator==(const ConnectionIdentity& other) const = default;
  LIBRA_FIELDS(channel, source_node, destination_node, generation, source_address)
};

// Why a connection attempt failed. Attempts continue after each of these.
enum class ConnectError {
  kRefused,      // No process listens at the address.
  kUnreachable,  // Any other socket error, a reset during the handshake included.
  kKeyMismatch,  // The peer is an agent with another job key.
  kProtocol,     // The peer is not an agent of this version, or the handshake was corrupted.
};

// Returns a phrase such as "connection refused".
const char* describe_connect_error(ConnectError error);

}  // namespace libra
