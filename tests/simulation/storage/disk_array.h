#pragma once

#include <deque>

#include "simulation/storage/scenario.h"
#include "simulation/storage/simulated_disk.h"

namespace libra::storage {

// Thrown through the protocol code to stop a node in the middle of a sequence of disk operations.
struct Interruption {};

// The disks of all nodes, or their one shared disk, and the faults injected into them.
class DiskArray {
 public:
  DiskArray(Random& random, Coverage& coverage, bool is_shared, SeededBug bug)
      : random_(random), coverage_(coverage), is_shared_(is_shared), bug_(bug) {}

  bool is_shared() const { return is_shared_; }
  SimulatedDisk& get_disk(int node_index);

  // The limit counts disk operations and calls of count_operation, which throws Interruption on reaching it.
  void set_operation_limit(std::int64_t limit) { remaining_operation_count_ = limit; }
  void count_operation();

  // Makes one operation of the node fail after `delay` others; with `is_full`, every later write and creation too.
  void schedule_error(int node_index, int delay, bool is_full);
  void clear_error() { error_ = {}; }
  bool has_reported_error() const { return error_.has_occurred; }

  void take_snapshot(int node_index);
  void lose_power(int percentage);
  // Empties or corrupts the node's directory, or returns it to one of its snapshots.
  void damage_directory(int node_index);

 private:
  struct ScheduledError {
    std::string path_prefix;
    int delay = 0;
    bool is_full = false;
    bool has_occurred = false;
  };

  bool intercept_operation(DiskOperation operation, const std::string& path);
  bool is_dropped_by_bug(DiskOperation operation, const std::string& path) const;

  Random& random_;
  Coverage& coverage_;
  bool is_shared_;
  SeededBug bug_;
  std::deque<SimulatedDisk> disks_;
  std::map<int, std::vector<std::shared_ptr<const Inode>>> snapshots_;  // by node index
  std::int64_t remaining_operation_count_ = 0;
  ScheduledError error_;
};

}  // namespace libra::storage
