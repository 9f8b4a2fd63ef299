// What the storage of one attempt reports to the rest of the agent.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "agent/images/node_image.h"
#include "agent/output/journal_position.h"
#include "membership/checkpoint_summary.h"
#include "transport/control_socket.h"

namespace libra {

// Every node of the attempt gets the same error and the same checkpoint.
struct AttemptPreparation {
  // One line. If it is not empty, no rank may start.
  std::string error;
  // Set with an error that other hosts' files may cure; see storage::Refusal. Any other error ends the job.
  std::optional<std::map<int, int>> incomplete_nodes;
  // The checkpoint that the ranks resume from; nothing on a fresh start.
  std::optional<CheckpointSummary> checkpoint;
  // If that is an image, one of these is set: this agent's part, or why it cannot be read here. Neither is if
  // the attempt's placement splits a node of the image.
  std::shared_ptr<LoadedImage> image;
  storage::Outcome image_failure;
};

struct RedundancyStatus {
  int tolerated_loss_count = 0;  // of disks, by the last checkpoint
  bool is_repairing = false;
  bool is_incomplete = false;  // after a move, the nodes cannot decode the checkpoint
};

// A save or a repair, which moves about as many bytes as this node's shards have.
struct Transfer {
  std::uint64_t byte_count = 0;
  bool is_repair = false;
  bool is_periodic = false;  // the time since the last save or the attempt's start predicts that until the next save
};

struct StorageHandlers {
  std::function<void(const AttemptPreparation&)> on_prepared;
  // Send `message` to the rank with this local index, with its attachment if it has one, then notify that rank.
  std::function<void(int local_index, ControlMessage message)> on_reply;
  // Runs before the replies that confirm the save.
  std::function<void(const CheckpointSummary&)> on_confirmed;
  std::function<void(const RedundancyStatus&)> on_redundancy_changed;
  // This node's disk returns errors while others work. The preparation or save then never ends, on any node.
  std::function<void(const std::string& error_text)> on_disk_failed;
  // The disk has failed, or lost a shard, under a rank's own I/O. That rank waits until the attempt is stopped.
  std::function<void(int rank, const std::string& error_text)> on_rank_disk_error;
  // A line for stderr, which every node gets.
  std::function<void(const std::string& text)> on_message;
  std::function<void(int node_index)> on_linked;  // at the first message to that node
  // Runs before on_prepared, unless the job cannot use the checkpoint, and before the replies to each save.
  std::function<void(const JournalPosition&)> on_journal_position;
  // Sync these paths and the ranks' stdout and stderr, then call CheckpointService::handle_output_synced.
  std::function<void(std::set<std::string> output_paths)> on_save_started;
  // Runs when a transfer that may wait for idle time begins, and without one when it has ended.
  std::function<void(const std::optional<Transfer>&)> on_transfer;
};

}  // namespace libra
