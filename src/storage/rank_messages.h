// The bodies of the checkpoint messages between a rank and its agent. Each request but a DiskActivity gets one reply
// with its id.
#pragma once

#include "storage/output_tracker.h"
#include "storage/records.h"
#include "storage/save_vote.h"

namespace libra::storage {

// Asks for the latest confirmed checkpoint.
struct CheckpointQuery {
  bool is_restore = false;
  int layer = kTopLayer;  // of the file to attach

  LIBRA_FIELDS(is_restore, layer)
};

// Asks for the memory file that the agent keeps for this rank across attempts. The reply is a StagingQuery too, with
// the file as its attachment if there is one.
struct StagingQuery {
  LIBRA_FIELDS()
};

// The attachment is a memory file that starts with the shard, unless the vote has a failure. The rank leaves it
// unchanged until the reply, a SaveVerdict.
struct SaveSubmission {
  SaveVote vote;
  std::uint64_t shard_size = 0;
  std::vector<std::string> output_paths;     // as in RankShard
  std::vector<SnapshotInsertion> snapshots;  // the attachment and shard_size lack them

  LIBRA_FIELDS(vote, shard_size, output_paths, snapshots)
};

// Brackets the disk I/O that the library does in a rank. Meanwhile the agent probes the disk, to notice a stall.
struct DiskActivity {
  bool is_active = false;

  LIBRA_FIELDS(is_active)
};

// Follows an error of that I/O. If the disk fails or has lost the rank's shard, the agent stops the attempt, so that
// the next recovery repairs that. Otherwise the reply is a DiskCheck too, and the error is the program's.
struct DiskCheck {
  LIBRA_FIELDS()
};

// One rank's part of a checkpoint. The attachment of the reply is one layer of the shard.
struct ShardLocation {
  std::int64_t step = 0;
  std::string path;
  ShardDigest digest;
  std::uint32_t block_size = 0;
  std::set<int> layers;

  LIBRA_FIELDS(step, path, digest, block_size, layers)
};

struct QueryResult {
  std::string file_directory;  // for the rank's own files; it may not exist yet
  std::vector<int> mapping_rank_counts;
  Outcome failure;  // why the checkpoint cannot be restored
  std::optional<ShardLocation> shard;
  CarryPolicy carry_policy;
  OutputHistory output_history;  // of the checkpoint that this attempt has started from

  LIBRA_FIELDS(file_directory, mapping_rank_counts, failure, shard, carry_policy, output_history)
};

struct RankRequest {
  std::uint64_t id = 0;
  std::variant<CheckpointQuery, SaveSubmission, StagingQuery, DiskActivity, DiskCheck> body;

  LIBRA_FIELDS(id, body)
};

struct RankReply {
  std::uint64_t id = 0;
  std::variant<QueryResult, SaveVerdict, StagingQuery, DiskCheck> body;

  LIBRA_FIELDS(id, body)
};

}  // namespace libra::storage
