// Decides one save at a time, in two rounds.
//
//   1. Store: each node makes its shards durable, and their fragments on the holders, and adds the ranks' votes.
//   2. Commit: if the save is valid, each node makes the commit record durable. The result confirms the save.
//   3. Revoke, only if round 2 failed on some node: each node removes its commit record and voids the version.
//
// After a rollback D may hold more than two checkpoints, and after a change of the placement two copies of a file. Base
// layers may make two checkpoints larger than two states, and skipped holders leave more fragments to the others. A
// save that lacks space then evicts the excess and is repeated, and no later one skips a holder.
//
// Invariants: a commit record exists only while all its shards and fragments do; any other checkpoint is deleted only
// after a later one is confirmed. Cost per node: writes of its ranks' state and of as many fragments as it sends, and
// about 30 bytes per rank and 100 per node on each tree edge.
#pragma once

#include "storage/protocol_context.h"
#include "storage/save_vote.h"

namespace libra::storage {

// One rank's input to a save.
struct RankShard {
  SaveVote vote;
  std::shared_ptr<const ReadableFile> file;  // may be null if the vote has a failure
  std::uint64_t byte_count = 0;
  // Absolute paths of the files and directories that must be durable before the save is confirmed.
  std::vector<std::string> output_paths;
};

// The value of round 1.
struct StoreReport {
  SaveVote vote;
  BatchReport files;
  std::int64_t unix_time_s = 0;  // of node 0, like the command
  Command command;
  ArgumentTargets argument_targets;
  Layering layering;

  LIBRA_FIELDS(vote, files, unix_time_s, command, argument_targets, layering)
};

void merge(StoreReport& report, StoreReport other);

// The value of round 3.
struct RevocationReport {
  bool may_have_commit_record = false;
  bool has_void_range = false;

  LIBRA_FIELDS(may_have_commit_record, has_void_range)
};

void merge(RevocationReport& report, RevocationReport other);

class SaveProtocol {
 public:
  // Gets the same verdict on every node. Without a failure, context.checkpoint is the new checkpoint.
  using VerdictHandler = std::function<void(const SaveVerdict&)>;
  // Calls its argument, at once or later, with the result of other work of this node that the save depends on.
  using Precondition = std::function<void(std::function<void(const Outcome&)>)>;

  explicit SaveProtocol(ProtocolContext& context) : context_(context), options_(context.environment.options) {}

  // `shards` has this node's ranks in order. Every node calls it, after the recovery or the previous verdict.
  void start(const std::vector<RankShard>& shards, VerdictHandler handler, Precondition precondition);
  std::uint32_t get_last_save_number() const { return get_save_number(sequence_); }
  // Of all ranks, for the last save that was committed.
  const SaveVote& get_vote() const { return vote_; }

 private:
  bool has_evictable_files() const;
  void evict_misplaced_files(const CommitRecord& checkpoint);
  void store_shards(std::vector<RankShard> shards, VerdictHandler handler);
  void commit_shards(const StoreReport& report);
  CommitRecord create_commit_record(const StoreReport& report) const;
  void write_commit_record();
  void confirm_save();
  void revoke_commit(const Failure& failure);
  bool void_save();  // returns whether the range is durable
  void abort_save(const SaveVerdict& verdict);
  Version get_version() const { return compose_version(context_.store.get_attempt().generation, sequence_); }
  Version get_confirmed_version() const { return context_.checkpoint ? context_.checkpoint->version : 0; }

  ProtocolContext& context_;
  const NodeOptions& options_;
  std::uint32_t sequence_ = 0;
  bool needs_void_range_ = false;     // this node could not record the last revocation
  bool has_skipped_holders_ = false;  // in the last save, on any node
  VerdictHandler handler_;
  Precondition precondition_;
  CommitRecord record_;
  SaveVote vote_;
};

}  // namespace libra::storage
