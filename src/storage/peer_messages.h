// The messages between nodes on the storage plane. Each is an encoded PeerHeader and a payload.
#pragma once

#include "storage/block_compression.h"
#include "storage/environment.h"
#include "storage/failure.h"

namespace libra::storage {

// The payload is a part of the value of a TreeReducer round.
struct ReductionFragment {
  std::uint64_t round = 0;
  bool is_last = false;

  LIBRA_FIELDS(round, is_last)
};

// The payload is the next block of a shard. The sender's shards do not interleave.
struct ShardBlock {
  std::int32_t rank = 0;
  std::optional<BlockEncoding> encoding;

  LIBRA_FIELDS(rank, encoding)
};

struct BlockAcknowledgement {
  std::uint64_t byte_count = 0;  // before compression

  LIBRA_FIELDS(byte_count)
};

// Ends a batch of shards. The receiver makes them durable in the directory of `version`, or else drops them.
struct BatchEnd {
  Version version = 0;
  bool is_complete = false;

  LIBRA_FIELDS(version, is_complete)
};

struct BatchResult {
  Outcome failure;

  LIBRA_FIELDS(failure)
};

using PeerHeader = std::variant<ReductionFragment, ShardBlock, BlockAcknowledgement, BatchEnd, BatchResult>;

inline void send_to_peer(Network& network, int node_index, const PeerHeader& header, ByteView payload = {}) {
  network.send_message(node_index, encode(header), payload);
}

}  // namespace libra::storage
