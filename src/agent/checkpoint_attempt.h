#pragma once

#include <map>

#include "agent/checkpoint_service.h"
#include "agent/staging_files.h"
#include "storage/posix_disk.h"
#include "storage/rank_messages.h"
#include "storage/storage_node.h"

namespace libra {

// Runs the storage protocols of one attempt over real links and files, and answers the node's ranks.
// Create, use and destroy it on the storage thread, where the handlers run too.
class CheckpointAttempt final : private storage::Network, private storage::Scheduler {
 public:
  struct Handlers {
    std::function<void(const AttemptPreparation&)> on_prepared;
    std::function<void(int local_index, ControlMessage message)> on_reply;
    std::function<void(const CheckpointSummary&)> on_confirmed;
    std::function<void(int node_index)> on_linked;  // at the first message to that node
  };

  // Starts the recovery. `local_failure` refuses the attempt on every node.
  CheckpointAttempt(EventLoop& loop, LinkSetConfig links, storage::NodeOptions options, storage::JobMemory& memory,
                    StagingFiles& staging_files, storage::Outcome local_failure, Handlers handlers);

  void handle_rank_message(int local_index, ControlMessage message);
  // Closes the links and stops the protocols. Later messages from ranks are dropped.
  void stop();
  // If the discard fails, the next save repeats it and reports the error.
  void apply_pending_discards();

 private:
  struct Submission {
    std::uint64_t request_id;
    storage::RankShard shard;
  };

  void send_message(int node_index, ByteView header, ByteView payload) override;
  void post_task(std::function<void()> task) override;
  TimePoint get_time() const override { return Clock::now(); }

  void answer_query(int local_index, std::uint64_t request_id, const storage::CheckpointQuery& query);
  FileDescriptor locate_shard(int rank, storage::QueryResult& result);
  void add_submission(int local_index, Submission submission);
  void send_verdict(const storage::SaveVerdict& verdict);
  void send_reply(int local_index, const storage::RankReply& reply, FileDescriptor attachment = {}) const;
  std::optional<CheckpointSummary> summarize_checkpoint() const;

  EventLoop& loop_;
  StagingFiles& staging_files_;
  Handlers handlers_;
  // Posted tasks hold a weak reference, and do not run after stop().
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  storage::PosixDisk disk_;
  storage::StorageNode node_;
  std::optional<LinkSet> links_;
  std::set<int> linked_nodes_;
  std::map<int, Submission> submissions_;  // of the current save, by local index
};

}  // namespace libra
