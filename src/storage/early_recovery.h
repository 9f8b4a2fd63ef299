// The work of a recovery that can begin while a node is only suspected. Each node verifies its files of the last
// checkpoint, and the hosts that would take the suspects' ranks fetch their shards.
//
// Invariant: it changes no file of a checkpoint. The shards go to AgentCache::early_directory, and both results to
// AgentCache::verified_files, where they count only for the digests of the checkpoint that the recovery chooses. So
// a wrong suspicion, a wrong prediction or a failure costs only time. journal/early-recovery.md has the
// measurements.
#pragma once

#include "storage/copy_verifier.h"
#include "storage/stripe_fetcher.h"

namespace libra::storage {

struct SuspectedLoss {
  std::set<int> node_indices;
  // This host would then run the ranks in [first_rank, end_rank).
  int first_rank = 0;
  int end_rank = 0;
};

class EarlyRecovery {
 public:
  struct Queries {
    std::function<std::optional<CommitRecord>()> get_checkpoint;  // the last one of this node
    std::function<bool(std::uint64_t byte_count)> has_space;      // for early shards, beside a save
  };

  // The network of `environment` also connects the spares, whose indices follow those of the nodes.
  EarlyRecovery(Environment environment, AgentCache& cache, Queries queries);

  // Repeat it while the suspicion lasts.
  void handle_suspicion(const SuspectedLoss& loss);
  // Stops the work and drops its results.
  void end_suspicion();
  // Throws Error for a malformed message.
  void handle_peer_message(int source, ByteView message);

 private:
  bool is_node() const { return options_.node_index < options_.placement.get_node_count(); }
  std::vector<StoredCopy> load_own_files();
  void request_record();
  void send_record(int destination);
  void handle_record_part(const RecordPart& part, ByteView payload);
  CopyMap locate_sources(const FileId& shard) const;
  void fetch_next_shard();
  void write_block(ByteView block);
  void finish_shard(const FileId& shard, const Outcome& failure);

  Environment environment_;
  const NodeOptions& options_ = environment_.options;
  AgentCache& cache_;
  Queries queries_;
  FileServer server_{environment_};
  StripeFetcher fetcher_{environment_, server_};
  CopyVerifier verifier_{environment_, cache_.verified_files};
  std::optional<SuspectedLoss> loss_;
  std::optional<CommitRecord> checkpoint_;           // whose files server_ has, on a node
  std::optional<CommitRecord> verified_checkpoint_;  // while verifier_ runs
  std::optional<Bytes> partial_record_;              // while a spare waits for the record
  std::set<FileId> tried_shards_;                    // in this suspicion
  bool is_fetching_ = false;
  std::unique_ptr<WritableFile> file_;  // of the shard in progress, unless its suspicion has ended
};

// Ignores errors.
void remove_early_shards(Disk& disk, AgentCache& cache);

// The path of an intact copy of `shard` that an EarlyRecovery of this agent has fetched.
std::optional<std::string> find_early_shard(const Environment& environment, const AgentCache& cache,
                                            const CommitRecord& checkpoint, const FileId& shard);

}  // namespace libra::storage
