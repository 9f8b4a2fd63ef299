// The messages between nodes on the storage plane. Each is an encoded PeerHeader and a payload.
#pragma once

#include "storage/block_compression.h"
#include "storage/node_store.h"
#include "storage/shard_assembler.h"

namespace libra::storage {

// Each has a TreeReducer of its own.
enum class Channel : std::uint8_t { kCheckpoint, kArchive, kFileJournal };

// The payload is a part of the value of a TreeReducer round.
struct ReductionPart {
  std::uint64_t round = 0;
  bool is_last = false;
  Channel channel = Channel::kCheckpoint;

  LIBRA_FIELDS(round, is_last, channel)
};

// The payload is the next piece of a fragment.
struct FragmentPiece {
  FileId file;

  LIBRA_FIELDS(file)
};

struct PieceAcknowledgement {
  std::uint64_t byte_count = 0;
  bool is_paused = false;  // the holder withholds further acknowledgements for now

  LIBRA_FIELDS(byte_count, is_paused)
};

// Precedes a large save; see holder_selection.h. The holder prepares as many of the lanes as it can.
struct LoadRequest {
  std::int32_t lane_count = 1;
  bool is_repair = false;

  LIBRA_FIELDS(lane_count, is_repair)
};

struct LoadReply {
  std::int32_t busy_percent = 0;
  std::int32_t lane_count = 1;

  LIBRA_FIELDS(busy_percent, lane_count)
};

// Ends a batch of files. The receiver makes them durable in the directory of `version`, or else drops them.
struct BatchEnd {
  Version version = 0;
  bool is_complete = false;

  LIBRA_FIELDS(version, is_complete)
};

struct BatchResult {
  Outcome failure;

  LIBRA_FIELDS(failure)
};

// Asks a holder to keep fragments of the last checkpoint in the next one, durably.
struct LinkRequest {
  Version source_version = 0;
  Version version = 0;
  std::vector<FileLink> links;

  LIBRA_FIELDS(source_version, version, links)
};

struct LinkResult {
  Outcome failure;

  LIBRA_FIELDS(failure)
};

// Asks for one piece of a stripe, from a file that the receiver has listed.
struct ReadRequest {
  std::uint64_t stripe_id = 0;
  std::uint32_t piece_index = 0;
  FileId file;
  ByteRange range;

  LIBRA_FIELDS(stripe_id, piece_index, file, range)
};

// Without a failure, the payload is the piece.
struct ReadReply {
  std::uint64_t stripe_id = 0;
  std::uint32_t piece_index = 0;
  Outcome failure;
  std::optional<BlockEncoding> encoding;

  LIBRA_FIELDS(stripe_id, piece_index, failure, encoding)
};

// Travels along the edges of the reduction tree. The current or next save runs at full speed.
struct ExpediteRequest {
  // If set, the save that follows this many verdicts fails on each node that has not yet sent all of its fragments.
  std::optional<std::uint64_t> abandoned_save_index;

  LIBRA_FIELDS(abandoned_save_index)
};

// A spare asks a node for its last commit record; see early_recovery.h.
struct RecordRequest {
  LIBRA_FIELDS()
};

// The payload is the next part of an optional CommitRecord.
struct RecordPart {
  bool is_last = false;

  LIBRA_FIELDS(is_last)
};

using PeerHeader =
    std::variant<ReductionPart, FragmentPiece, PieceAcknowledgement, BatchEnd, BatchResult, ReadRequest, ReadReply,
                 LinkRequest, LinkResult, LoadRequest, LoadReply, ExpediteRequest, RecordRequest, RecordPart>;

inline void send_to_peer(Network& network, int node_index, const PeerHeader& header, ByteView payload = {}) {
  network.send_message(node_index, encode(header), payload);
}

}  // namespace libra::storage
