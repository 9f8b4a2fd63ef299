#pragma once

#include "storage/archive_protocol.h"
#include "storage/recovery_protocol.h"
#include "storage/repair_protocol.h"
#include "storage/save_protocol.h"

namespace libra::storage {

// The storage protocols of one node for one attempt. Destroying it abandons them at any point.
class StorageNode {
 public:
  // Each gets the same arguments on every node.
  struct RecoveryHandlers {
    // The ranks may start, unless there is a refusal. They have their shards, and the checkpoint survives the loss of
    // one more disk unless its repair has failed or the layout has no redundancy.
    std::function<void(const std::optional<Refusal>&)> on_recovered;
    // Ends a repair, which may begin before on_recovered() and continue behind the ranks.
    std::function<void(const Outcome&)> on_repaired;
    std::function<void(const std::string&)> on_warning = [](const std::string&) {};
  };

  StorageNode(Environment environment, AgentCache& cache)
      : context_(std::move(environment), cache),
        recovery_(context_),
        repair_(context_),
        save_(context_),
        archive_(context_),
        journal_reducer_(context_.environment, Channel::kFileJournal) {}

  // `local_failure` refuses the attempt on all nodes.
  void start_recovery(Outcome local_failure, RecoveryHandlers handlers);
  // The save begins after the repair.
  void start_save(
      std::vector<RankShard> shards, SaveProtocol::VerdictHandler handler,
      SaveProtocol::Precondition precondition = [](const auto& proceed) { proceed({}); });
  // Applies to the saves and repairs of this node, and to the pieces that it receives.
  void set_pace(Pace pace);
  // Until the next verdict of a save, all nodes run at full speed whatever their pace.
  void expedite_save() { forward_expedite_request(get_options().node_index, {}); }
  // The same, and the current or next save fails unless all nodes have already sent their fragments.
  void abandon_save() { forward_expedite_request(get_options().node_index, {verdict_count_}); }
  // Throws Error for a malformed message.
  void handle_peer_message(int source, ByteView message);

  // If the discard fails, the next save repeats it and reports the error.
  void try_apply_pending_discards();

  // Drops all later messages but those of the archive.
  void stop_saving() { is_stopped_ = true; }

  const NodeOptions& get_options() const { return context_.environment.options; }
  const std::optional<CommitRecord>& get_checkpoint() const { return context_.checkpoint; }
  // False if the checkpoint has another rank count than this job.
  bool is_rank_count_compatible() const;
  bool is_checkpoint_incomplete() const { return context_.is_checkpoint_incomplete; }
  int get_tolerated_loss_count() const { return context_.tolerated_loss_count; }
  const SaveVote& get_save_vote() const { return save_.get_vote(); }
  // See SaveProtocol.
  std::uint32_t get_save_number() const { return save_.get_last_save_number(); }
  // Of the checkpoint that is kept beside the last one.
  std::optional<Version> get_previous_version() const {
    return context_.previous_checkpoint ? std::optional(context_.previous_checkpoint->version) : std::nullopt;
  }
  // For the rounds of the file journal's rollback, which may overlap a repair.
  TreeReducer& get_journal_reducer() { return journal_reducer_; }
  // For a round between the verdict of a save and the next save.
  TreeReducer& get_save_reducer() { return context_.reducer; }
  bool is_repairing() const { return is_repairing_; }
  NodeStore& get_store() { return context_.store; }
  // The caller starts it, if the job has an archive and can use its checkpoint.
  ArchiveProtocol& get_archive() { return archive_; }

 private:
  void handle_recovery(const RecoveryResult& result);
  void handle_repair(const Outcome& failure, bool is_start_delayed);
  void forward_expedite_request(int source, const ExpediteRequest& request);

  ProtocolContext context_;
  RecoveryProtocol recovery_;
  RepairProtocol repair_;
  SaveProtocol save_;
  ArchiveProtocol archive_;
  TreeReducer journal_reducer_;
  RecoveryHandlers handlers_;
  bool is_repairing_ = false;
  bool is_stopped_ = false;
  Pace pace_ = Pace::kFullSpeed;
  bool is_expedited_ = false;
  bool is_saving_ = false;
  bool is_behind_sender_ = false;  // another node has begun a large save, and this one has not
  std::uint64_t verdict_count_ = 0;
  std::function<void()> delayed_save_;
};

}  // namespace libra::storage
