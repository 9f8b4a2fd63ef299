// Copies confirmed checkpoints to the archive, one at a time, in rounds that are independent of the saves.
//
//   1. Select: the nodes agree on the newest confirmed checkpoint. Those in between are skipped.
//   2. Prepare: each node opens its shards, which pins them. Node 0 checks that no other job has taken the archive, and
//      deletes what earlier copies have left.
//   3. Copy: each node's archive thread copies and verifies its shards.
//   4. Commit: node 0 writes the records.
//   5. Seal, if the job has ended on every node: the nodes record the archive in D, and then node 0 writes the seal.
//
// Invariants: a commit record exists only while all its shards do. A seal is written only once no attempt can follow.
// The two kept checkpoints share no file, because the archive has no other redundancy.
// Cost per checkpoint: one read of the node's state, one write of its new files, and O(ranks) bytes per tree edge.
#pragma once

#include <deque>

#include "storage/protocol_context.h"

namespace libra::storage {

class ArchiveProtocol {
 public:
  // Each gets the same arguments on every node.
  struct Handlers {
    std::function<void(const Failure&)> on_copy_failed;  // in the background; the next checkpoint is copied anyway
    std::function<void()> on_round;                      // shows that every node is alive
    std::function<void(const Outcome&)> on_finished;
    std::function<void()> on_released;  // every node has got on_finished(), so this one may exit
  };

  explicit ArchiveProtocol(ProtocolContext& context)
      : context_(context), options_(context.environment.options), reducer_(context.environment, Channel::kArchive) {}

  // Call it after the recovery, on every node.
  void start(Handlers handlers);
  void handle_confirmation() { select_if_ready(); }
  // Call it once the job has ended and no save can be confirmed any more. After a job that has finished, the
  // archive records `finished_version` once it is sealed.
  void finish(Version finished_version = 0);
  // Call it periodically after finish(), so that rounds continue during a long copy.
  void report_liveness();
  // Call it if the rounds have stopped after finish(). Node 0 may have completed the copy without being able to say so.
  // It calls on_finished() if the archive shows that, and then on_released().
  void read_final_outcome();
  // The last one that this attempt has copied, or 0.
  Version get_archived_version() const { return archived_version_; }
  void handle_part(int source, const ReductionPart& part, ByteView payload) {
    reducer_.handle_part(source, part, payload);
  }

  struct Selection {
    std::optional<CommitRecord> checkpoint;
    bool is_final = false;

    LIBRA_FIELDS(checkpoint, is_final)
  };

  struct StepStatus {
    bool is_running = false;
    Outcome failure;

    LIBRA_FIELDS(is_running, failure)
  };

 private:
  using Continuation = std::function<void(const Outcome&)>;
  using ShardFiles = std::map<FileId, std::shared_ptr<const ReadableFile>>;

  void select_if_ready();
  void prepare_copy(const Selection& selection);
  std::optional<CommitRecord> select_link_source() const;
  void copy_shards(ShardFiles shards);
  void commit_copy(const Outcome& copy_failure);
  void write_seal(const Outcome& record_failure);
  void end_copy(const Outcome& failure);
  // Runs `task`, which may be empty, and then `continuation` with the outcome of all nodes' tasks.
  void run_step(ArchiveTask task, Outcome local_failure, Continuation continuation);
  void send_step_status();

  ProtocolContext& context_;
  const NodeOptions& options_;
  TreeReducer reducer_;
  Handlers handlers_;
  bool is_idle_ = false;
  bool is_finishing_ = false;
  Version finished_version_ = 0;
  Selection selection_;
  Version archived_version_ = 0;
  std::deque<CommitRecord> recent_copies_;  // the last two of this attempt, oldest first, with no failure since
  StepStatus step_status_;
  Continuation continuation_;  // empty outside a step
  bool is_in_round_ = false;
};

void merge(ArchiveProtocol::Selection& selection, ArchiveProtocol::Selection other);
void merge(ArchiveProtocol::StepStatus& status, ArchiveProtocol::StepStatus other);

}  // namespace libra::storage
