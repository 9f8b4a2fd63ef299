// The checkpoint directory of each host, or their shared one, and the faults of a host's own disk.
#pragma once

#include "simulation/membership/cluster.h"
#include "simulation/storage/simulated_disk.h"

namespace libra::simulation {

inline constexpr const char* kCheckpointDirectory = "/checkpoints";

enum class DiskDamage { kNone, kEmpty, kOld, kCorrupted };

class HostDisks {
 public:
  HostDisks(Cluster& cluster, bool is_shared) : cluster_(cluster), is_shared_(is_shared) {}

  bool is_shared() const { return is_shared_; }
  storage::SimulatedDisk& get_disk(int host) { return get_entry(host).disk; }
  // The paths of all checkpoints' directories that `host` sees.
  std::vector<std::string> list_checkpoint_paths(int host) { return list_series_entries(host, "checkpoint-"); }
  std::vector<std::string> list_attempt_paths(int host) { return list_series_entries(host, "attempt-"); }

  // Records the state that kOld returns to, the vote record included.
  void take_snapshot(int host);
  // These two do nothing to a shared disk. With kIo every change fails, with kNoSpace those that need space.
  void lose_power(int host, DiskDamage damage);
  void set_error(int host, std::optional<ErrorClass> error);
  std::optional<ErrorClass> get_error(int host) { return get_entry(host).error; }
  bool has_had_fault() const { return has_had_fault_; }

  // Runs before each change, and may throw.
  std::function<void()> on_operation;

 private:
  struct Snapshot {
    std::shared_ptr<const storage::Inode> files;
    Bytes vote_record;
  };

  struct Entry {
    storage::SimulatedDisk disk;
    std::vector<Snapshot> snapshots;  // the first one is of the empty disk
    std::optional<ErrorClass> error;
  };

  std::vector<std::string> list_series_entries(int host, const char* name_prefix);
  Entry& get_entry(int host);
  void restore_snapshot(int host, const Snapshot& snapshot);
  bool intercept_operation(int host, storage::DiskOperation operation, const std::string& path);

  Cluster& cluster_;
  bool is_shared_;
  bool has_had_fault_ = false;
  storage::Random random_{cluster_.scheduler.draw_bits()};
  std::map<int, Entry> entries_;
};

}  // namespace libra::simulation
