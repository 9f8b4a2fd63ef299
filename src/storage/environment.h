// What the protocols of one node need for one attempt. They have no timeouts: membership decides failures, and then
// destroys them.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/placement.h"
#include "storage/disk.h"
#include "storage/records.h"
#include "storage/start_mode.h"

namespace libra::storage {

class Network {
 public:
  virtual ~Network() = default;

  // Sends the concatenation of `header` and `payload` to another node, reliably and in order. Never blocks.
  virtual void send_message(int node_index, ByteView header, ByteView payload) = 0;
};

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Runs `task` later, unless the attempt ends first. Long work is a chain of tasks, so messages are handled meanwhile.
  virtual void post_task(std::function<void()> task) = 0;
  // Only to measure the speed of a transfer.
  virtual TimePoint get_time() const = 0;
};

struct NodeOptions {
  std::string directory;  // D
  StartMode mode = StartMode::kFresh;
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;
  int node_index = 0;
  Placement placement;
  std::uint32_t block_size = 256 * kKiB;
  // The limit on the replica bytes that a node has sent and their receivers have not written. A smaller one slows
  // the steps during a save less, but limits repairs on links with a long round trip (journal/recovery-time.md).
  std::uint64_t window_size = 4 * kMiB;

  // The node that holds the replicas of the shards of `index`; with one node, that node itself.
  int get_partner(int index) const { return (index + 1) % placement.get_node_count(); }
};

struct Environment {
  Disk& disk;
  Network& network;
  Scheduler& scheduler;
  NodeOptions options;
};

// What an agent remembers from one attempt of its job to the next, whatever happens to its disk.
struct JobMemory {
  std::optional<AttemptRecord> attempt;
  Version confirmed_version = 0;
};

}  // namespace libra::storage
