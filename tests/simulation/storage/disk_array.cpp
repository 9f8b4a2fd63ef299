#include "simulation/storage/disk_array.h"

#include "base/error.h"
#include "storage/layout.h"

namespace libra::storage {

SimulatedDisk& DiskArray::get_disk(int node_index) {
  const std::size_t disk_index = is_shared_ ? 0 : node_index;
  while (disks_.size() <= disk_index) {
    disks_.emplace_back(
        [this](DiskOperation operation, const std::string& path) { return intercept_operation(operation, path); });
  }
  return disks_[disk_index];
}

void DiskArray::count_operation() {
  if (--remaining_operation_count_ == 0) throw Interruption{};
}

void DiskArray::schedule_error(int node_index, int delay, bool is_full) {
  error_ = {'/' + format_node_name(node_index) + '/', delay, is_full};
}

// A node with a full disk cannot void a failed commit. If the other disks then return to that moment, the restart is
// refused; that takes two faulty disks, which P6 does not cover.
void DiskArray::take_snapshot(int node_index) {
  if (!error_.is_full)
    snapshots_[node_index].push_back(get_disk(node_index).take_snapshot(format_node_name(node_index)));
}

void DiskArray::lose_power(int percentage) {
  for (SimulatedDisk& disk : disks_) {
    if (draw_below(random_, 100) < percentage) disk.lose_power(random_);
  }
}

void DiskArray::damage_directory(int node_index) {
  const std::string name = format_node_name(node_index);
  const auto& snapshots = snapshots_[node_index];
  const int kind = draw_below(random_, snapshots.empty() ? 2 : 4);
  ++coverage_[kind == 0 ? "corrupted disk" : kind == 1 ? "empty disk" : "old disk"];
  if (kind == 0) return get_disk(node_index).corrupt_files(name, random_);
  get_disk(node_index).restore_snapshot(name, kind == 1 ? nullptr : snapshots[draw_below(random_, snapshots.size())]);
}

bool DiskArray::intercept_operation(DiskOperation operation, const std::string& path) {
  count_operation();
  const bool needs_space = operation == DiskOperation::kCreate || operation == DiskOperation::kWrite;
  const bool is_affected = !error_.path_prefix.empty() && path.starts_with(error_.path_prefix);
  if (is_affected && (error_.is_full ? --error_.delay < 0 && needs_space : --error_.delay == -1)) {
    error_.has_occurred = true;
    ++coverage_[path.find(kCommitFileName) == std::string::npos ? "disk error" : "disk error on a commit record"];
    throw_error(ErrorClass::kNoSpace, "cannot write {}: No space left on device", path);
  }
  return !is_dropped_by_bug(operation, path);
}

bool DiskArray::is_dropped_by_bug(DiskOperation operation, const std::string& path) const {
  switch (bug_) {
    case SeededBug::kNoFileSync:
      return operation == DiskOperation::kSyncFile;
    case SeededBug::kNoDirectorySync:
      return operation == DiskOperation::kSyncDirectory && path.find("checkpoint-") != std::string::npos;
    case SeededBug::kNoAttemptRecord:
      return operation == DiskOperation::kRename && path.ends_with(kAttemptFileName);
    case SeededBug::kCommitOnFirstNodeOnly:
      return operation == DiskOperation::kRename && path.ends_with(kCommitFileName) && !path.starts_with("/node-0/");
    default:
      return false;
  }
}

}  // namespace libra::storage
