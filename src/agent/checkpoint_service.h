// The agent's storage thread. It owns the checkpoint directory, the storage plane's links and the state machines of
// src/storage. Call the methods on the control thread: they only post work, so a slow disk never blocks that thread.
// An agent has a service only with --checkpoint-dir; without one, ranks send no kCheckpoint message.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/codec.h"
#include "base/placement.h"
#include "network/event_loop.h"
#include "network/link_set.h"
#include "storage/start_mode.h"
#include "transport/control_socket.h"

namespace libra {

struct CheckpointSummary {
  // Positive, and higher for each later checkpoint of a job, across attempts too.
  std::uint64_t version = 0;
  std::int64_t step = 0;
  std::uint64_t median_shard_size = 0;  // 0 if this job has another rank count

  LIBRA_FIELDS(version, step, median_shard_size)
};

// The outcome of prepare_attempt. Every node of the attempt gets the same one.
struct AttemptPreparation {
  // One line. If it is not empty, no rank may start and the job ends without a restart.
  std::string error;
  // The checkpoint that the ranks resume from; nothing on a fresh start.
  std::optional<CheckpointSummary> checkpoint;
  // Whether this node sees the directories of others. It is the only field that can differ between nodes.
  bool is_directory_shared = false;
};

class CheckpointService {
 public:
  // Handlers run on the control loop, in order, and only between prepare_attempt and end_attempt.
  struct Handlers {
    std::function<void(const AttemptPreparation&)> on_prepared;
    // Send `message` to the rank with this local index, with its attachment if it has one, then notify that rank.
    std::function<void(int local_index, const ControlMessage& message)> on_reply;
    // Runs before the replies that confirm the save.
    std::function<void(const CheckpointSummary&)> on_confirmed;
  };

  // Touches nothing on disk. `control_loop` outlives the service.
  CheckpointService(EventLoop& control_loop, const std::string& directory, StartMode mode, Handlers handlers);
  // Waits for the storage thread, which first deletes obsolete files. Destroy it before the listener.
  ~CheckpointService();

  // Runs the recovery protocol, then on_prepared. Every node of the attempt calls it before it starts ranks.
  //
  // links.channel.job_id must be the same in all attempts of one job and differ between jobs, even those with the same
  // key file: it tells a restart, which keeps the shards, from the creation of a job, where the mode applies. The first
  // attempt therefore also makes the job-wide decision to refuse the directory. The plane is set here.
  void prepare_attempt(LinkSetConfig links, const Placement& placement);

  // Takes a checkpoint that another agent has confirmed. Later attempts refuse to start from an older one. Until its
  // first attempt, this agent allocates the memory for the state of `local_rank_count` ranks in the background.
  void record_confirmed_checkpoint(const CheckpointSummary& checkpoint, int local_rank_count);

  // Takes a ControlService::kCheckpoint message from a rank of the current attempt.
  void handle_rank_message(int local_index, ControlMessage message);

  // Abandons the current attempt, if any, with its preparation or save in progress.
  void end_attempt();

  // Call it when the job has ended with exit status 0. --discard-checkpoints takes effect at the program's first save
  // or restore, or else here, so that a program that fails to start loses no checkpoint.
  void handle_job_success();

  // The nodes that the current attempt has sent storage messages to.
  const std::set<int>& get_linked_nodes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
