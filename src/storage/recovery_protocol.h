// Prepares an attempt in five rounds. A round begins only when every node has finished the one before.
//
//   1. Claim: each node marks its directory, so that directories without a node can be told apart.
//   2. Scan: the records of all directories are merged, and give the plan.
//   3. Verify: each node makes the new generation durable and checks its files of the chosen checkpoint. A restart
//      fetches the missing shards meanwhile (copy_finder.h).
//   4. Rebuild: each node gets its missing shards and the commit record.
//   5. Decide: each node voids the versions above the chosen one.
//
// An archive adds rounds: node 0 reads its records after the scan of a new job, the nodes fetch from it the shards
// that they cannot decode, and node 0 removes its seal once D has the checkpoint and before any version is voided.
//
// If the first attempt of a job lacks space in round 4, it evicts what an interrupted save has left and repeats
// round 3.
//
// Invariants: no kept checkpoint is deleted before round 5 has ended, so an interruption or a refusal loses nothing. A
// void range is written only once every node has its generation, so a later attempt that sees any of those disks saves
// above it. Cost: one read of the node's files, and O(ranks) bytes per tree edge.
#pragma once

#include "storage/copy_finder.h"
#include "storage/recovery_plan.h"

namespace libra::storage {

// Why an attempt must not start.
struct Refusal {
  Failure failure;
  // Set if the nodes lack files of the last checkpoint, which other hosts may have. It has the nodes that lack any of
  // their files, each with the number of those that it has.
  std::optional<std::map<int, int>> incomplete_nodes;
};

struct RecoveryResult {
  std::optional<Refusal> refusal;
  std::set<int> unprotected_nodes;  // those whose fragments need a repair
  std::vector<std::string> warnings;
};

struct NodeSet {
  std::set<int> indices;

  LIBRA_FIELDS(indices)
};

inline void merge(NodeSet& nodes, NodeSet other) { nodes.indices.merge(other.indices); }

class RecoveryProtocol {
 public:
  // Gets the same result on every node. Without a refusal, context.checkpoint is set if there is one to resume from.
  using ResultHandler = std::function<void(const RecoveryResult&)>;

  explicit RecoveryProtocol(ProtocolContext& context) : context_(context), options_(context.environment.options) {}

  // `local_failure` refuses the attempt on all nodes.
  void start(Outcome local_failure, ResultHandler handler);

 private:
  void scan_directories(const Outcome& claim_failure);
  void scan_archive(ScanResult scan);
  void apply_scan(const ScanResult& scan);
  void inspect_next_archive(std::set<std::string> directories);
  void verify_checkpoint();
  Outcome read_directories(const std::function<void(const std::string&)>& read_directory) const;
  void list_stored_copies(const std::string& directory, std::vector<StoredCopy>& copies) const;
  void check_copies(const CopyMap& copies);
  void fetch_archived_shards(const CommitRecord& checkpoint, std::vector<FileId> shards);
  void reduce_copies();
  void rebuild_shards(const CopyMap& copies);
  std::vector<FileId> adopt_early_shards(const std::vector<FileId>& shards);
  void write_commit_record(Outcome rebuild_failure);
  void remove_next_seal();
  bool tolerate_archive_failure(const std::string& directory, const Failure& failure, bool is_allowed,
                                const char* consequence);
  void retry_next_missing_archive();
  void write_decision();
  void finish_recovery(const Outcome& failure);
  void handle_rebuild_failure(const Failure& failure);
  std::vector<FileId> select_shards_to_evacuate(const std::set<int>& full_nodes) const;
  void refuse_attempt(const Outcome& failure, std::optional<std::map<int, int>> incomplete_nodes = std::nullopt);
  Version get_horizon() const { return compose_version(plan_.attempt.generation, 0); }

  ProtocolContext& context_;
  const NodeOptions& options_;
  ResultHandler handler_;
  RecoveryPlan plan_;
  CopyFinder copy_finder_{context_};
  CopyMap local_copies_;
  CopyMap copies_;                  // of all nodes, from the start of the rebuild
  bool has_tried_archive_ = false;  // for the shards of plan_.checkpoint
  bool has_evicted_ = false;
  bool has_skipped_archive_ = false;
  std::vector<std::string> warnings_;
  std::set<int> unprotected_nodes_;
};

}  // namespace libra::storage
