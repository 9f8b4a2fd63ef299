#pragma once

#include <map>

#include "agent/checkpoints/staging_files.h"
#include "agent/checkpoints/storage_events.h"
#include "agent/health/storage_prober.h"
#include "agent/output/output_recovery.h"
#include "storage/rank_messages.h"
#include "storage/storage_node.h"

namespace libra {

// Answers the requests that the MPIX_Checkpoint_* calls of the node's ranks send; see storage/rank_messages.h.
class CheckpointCallServer {
 public:
  // Runs a save, like StorageNode::start_save. The handler does not run if the save ends in a disk failure.
  using SaveStarter = std::function<void(std::vector<storage::RankShard>, storage::SaveProtocol::VerdictHandler)>;

  // All references outlive the server.
  struct Dependencies {
    storage::StorageNode& node;
    storage::Disk& disk;
    StorageProber& prober;
    StagingFiles& staging_files;
    const OutputRecovery& output_recovery;
    const StorageHandlers& handlers;
    SaveStarter start_save;
    bool can_restart = false;
  };

  explicit CheckpointCallServer(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), node_(dependencies_.node) {}

  void handle_message(int local_index, ControlMessage message);
  // Those of the last confirmed save, once each.
  void print_save_warnings();
  // Releases the files of an incomplete save.
  void drop_submissions() { submissions_.clear(); }

 private:
  struct Submission {
    std::uint64_t request_id;
    storage::RankShard shard;
  };

  bool has_saved_regions() const;
  int get_rank(int local_index) const;
  void answer_query(int local_index, std::uint64_t request_id, const storage::CheckpointQuery& query);
  FileDescriptor locate_shard(int rank, int layer, storage::QueryResult& result);
  void check_disk_for_rank(int local_index, std::uint64_t request_id);
  void verify_shard(int rank);
  void add_submission(int local_index, Submission submission);
  void send_verdict(const storage::SaveVerdict& verdict);
  void send_reply(int local_index, const storage::RankReply& reply, FileDescriptor attachment = {}) const;

  Dependencies dependencies_;
  storage::StorageNode& node_;
  bool has_warned_of_empty_save_ = false;
  bool has_printed_rank_warning_ = false;
  std::map<int, Submission> submissions_;  // of the current save, by local index
};

}  // namespace libra
