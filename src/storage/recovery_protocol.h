// Prepares an attempt in four rounds. A round begins only when every node has finished the one before.
//
//   1. Claim: each node marks its directory, so that directories without a node can be told apart.
//   2. Survey: the records of all directories are merged, and give the plan.
//   3. Verify: each node makes the new generation durable and checks its shards of the chosen checkpoint.
//   4. Repair: missing copies and the commit record are written, and versions above the chosen one are voided.
//
// Invariants: no checkpoint is deleted before round 4 has ended, so an interruption or a refusal loses nothing. A void
// range is written only once every node has its generation, so a later attempt that sees any of those disks saves above
// it. Cost: one read of the node's shards, and O(ranks) bytes per tree edge.
#pragma once

#include "storage/copy_map.h"
#include "storage/protocol_context.h"
#include "storage/recovery_plan.h"

namespace libra::storage {

class RecoveryProtocol {
 public:
  // Gets the same outcome on every node. Without a failure, context.checkpoint is set if there is one to resume from.
  using OutcomeHandler = std::function<void(const Outcome&)>;

  explicit RecoveryProtocol(ProtocolContext& context) : context_(context), options_(context.environment.options) {}

  // `local_failure` refuses the attempt on all nodes.
  void start(Outcome local_failure, OutcomeHandler handler);

 private:
  struct StoredCopy {
    int rank;
    std::string path;
    bool is_in_own_directory;
  };

  void survey_directories(const Outcome& claim_failure);
  void apply_survey(const Survey& survey);
  void list_stored_copies();
  void verify_next_block();
  void record_copy(const StoredCopy& copy, Outcome damage);
  void repair_shards(const CopyMap& copies);
  std::set<int> list_destinations(int rank, const ShardCopies& copies) const;
  void write_decision(Outcome repair_failure);
  void finish_recovery(const Outcome& failure);
  BlockReader open_copy(int rank, const std::string& path) const;
  Version get_horizon() const { return compose_version(plan_.attempt.generation, 0); }

  ProtocolContext& context_;
  const NodeOptions& options_;
  OutcomeHandler handler_;
  RecoveryPlan plan_;
  std::deque<StoredCopy> unverified_copies_;
  std::optional<BlockReader> reader_;  // of the first unverified copy
  CopyMap local_copies_;
  std::map<int, std::string> intact_paths_;  // by rank
};

}  // namespace libra::storage
