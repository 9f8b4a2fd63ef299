// What the protocols of one node need for one attempt. They have no timeouts: membership decides failures, and then
// destroys them.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/placement.h"
#include "base/resume_evidence.h"
#include "storage/disk.h"
#include "storage/failure.h"
#include "storage/pace.h"
#include "storage/records.h"
#include "storage/redundancy_layout.h"
#include "storage/start_mode.h"
#include "storage/verified_files.h"

namespace libra::storage {

class Network {
 public:
  virtual ~Network() = default;

  // Sends the concatenation of `header` and `payload` to another node, reliably and in order. Never blocks.
  virtual void send_message(int node_index, ByteView header, ByteView payload) = 0;
};

// Less work does not pay for starting threads.
inline constexpr std::uint64_t kMinParallelBlockCount = 32;

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Runs `task` later, unless the attempt ends first. Long work is a chain of tasks, so messages are handled meanwhile.
  virtual void post_task(std::function<void()> task) = 0;
  // The same for the archive's protocol, which continues after the others have stopped.
  virtual void post_archive_task(std::function<void()> task) { post_task(std::move(task)); }
  // Calls `task` for each index below `task_count`, on up to `thread_count` threads, and returns when all calls have.
  virtual void run_in_parallel(int task_count, int /*thread_count*/, const std::function<void(int index)>& task) {
    for (int index = 0; index < task_count; ++index) task(index);
  }
  // The number of threads that this node's cores can run at once.
  virtual int get_thread_count() const { return 1; }
  // Only to measure the speed of a transfer.
  virtual TimePoint get_time() const = 0;
  // Only to record the time of a save.
  virtual std::int64_t get_unix_time_s() const = 0;
  virtual std::int64_t get_unix_time_ns() const = 0;
};

// Runs the lanes of lane_group.h. Any thread may post a task to a lane's scheduler, or to that of the protocols.
class LaneProvider {
 public:
  using MessageHandler = std::function<void(int source, ByteView message)>;

  struct Transport {
    Network& network;  // reaches the same lane of the other nodes
    Scheduler& scheduler;
  };

  virtual ~LaneProvider() = default;

  // Starts the next lane, on whose thread `handler` runs. Returns nothing if this node lacks the resources.
  virtual std::optional<Transport> start_lane(MessageHandler handler) = 0;
  // The number of threads that a transfer may use at present.
  virtual int get_thread_limit() const = 0;
};

class ArchiveStore;
// It may outlive the protocols, so it owns all that it uses.
using ArchiveTask = std::function<void(ArchiveStore&)>;

// Keeps an archive that is slow or hung away from the thread of the protocols.
class ArchiveExecutor {
 public:
  virtual ~ArchiveExecutor() = default;

  // Runs `task` on the archive in `directory` after the earlier tasks, and then `handler`, never from this call and
  // unless the attempt ends first. A task that stalls has failed, although it may still continue.
  virtual void run_task(const std::string& directory, ArchiveTask task, std::function<void(Outcome)> handler) = 0;
};

struct NodeOptions {
  std::string directory;  // D
  StartMode mode = StartMode::kFresh;
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;
  int node_index = 0;
  Placement placement;
  std::uint32_t block_size = 256 * kKiB;
  // The limit on the bytes that are on their way from one node to the disk of another. A smaller one slows the steps
  // during a save less, but limits links with a long round trip (journal/erasure-coding.md).
  std::uint64_t window_size = 2 * kMiB;
  int redundancy = RedundancyLayout::kDefaultLossCount;  // --checkpoint-redundancy
  Command command;                                       // empty if it is unknown

  // The node's index in the first attempt, if lost nodes have shifted it since. Directories and messages use it.
  std::optional<int> node_number;
  std::string archive_directory;  // A; may be empty
  RollbackRequest rollback;
  ResumeEvidence resume_evidence;
  ArgumentPaths argument_paths;  // of `command`
  // The unit in which a save finds unchanged bytes, and the fewest of those that a node keeps in a base layer.
  std::uint32_t page_size = 4 * kKiB;
  std::uint64_t min_base_size = kMiB;
  // A save of at most this many bytes per node is not paced, and skips no holder.
  std::uint64_t max_unpaced_size = kMaxUnpacedByteCount;
  // A lane takes up to 25 MB of buffers, so it gets at least this many bytes of a save.
  std::uint64_t min_lane_size = 96 * kMiB;
  // A batch keeps this many files open, to sync them together.
  std::size_t max_unsynced_file_count = SIZE_MAX;

  // These are set after a move, whose ranks continue in this attempt without a restore from the checkpoint.
  bool trusts_stored_files = false;            // the recovery reads none of them, since the ranks wait for it
  std::optional<Placement> logical_placement;  // the ranks' own nodes
  std::set<Generation> continued_generations;  // the next checkpoint includes all that the ranks did in them

  int get_node_number() const { return node_number.value_or(node_index); }
  std::string get_node_directory() const { return join_path(directory, format_node_name(get_node_number())); }
  // This node has the ranks in [get_first_rank(), get_end_rank()).
  int get_first_rank() const { return placement.get_first_rank(node_index); }
  int get_end_rank() const { return placement.get_first_rank(node_index + 1); }
  RedundancyLayout get_layout() const { return {placement.get_node_count(), redundancy}; }
};

// For the directories of other node numbers, which this node may adopt.
struct AdoptionChecks {
  // False if an access to the directory would block.
  std::function<bool(int node_number)> is_responsive = [](int) { return true; };
  // Throws if the job must not use the directory, which none of its nodes has claimed.
  std::function<void(int node_number)> check_is_usable = [](int) {};
  // False if a suspended job may continue in this node's own or adopted directories.
  std::function<bool()> are_other_jobs_excluded = [] { return true; };
};

struct Environment {
  Disk& disk;
  Network& network;
  Scheduler& scheduler;
  NodeOptions options;
  ArchiveExecutor* archive_executor = nullptr;  // needed if any job of the series has an archive
  AdoptionChecks adoption_checks;
  // The share of the last few seconds in which this node's ranks have left no core idle.
  std::function<int()> get_busy_percent = [] { return 0; };
  LaneProvider* lane_provider = nullptr;  // without one, a save uses one thread

  // Runs `operation` and returns its failure, attributed to this node.
  template <typename Operation>
  Outcome run_locally(const Operation& operation) const {
    return name_node(capture_failure(operation), options.get_node_number());
  }
};

// The records that an agent keeps from one attempt of its job to the next, whatever happens to its disk.
struct AgentCache {
  std::optional<AttemptRecord> attempt;
  Version confirmed_version = 0;
  VerifiedFiles verified_files;  // since the last recovery that has ended
  // For the shards of early_recovery.h. No other process uses it, and its parent holds nothing else of value.
  std::string early_directory;
};

}  // namespace libra::storage
