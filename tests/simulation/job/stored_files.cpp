#include "simulation/job/stored_files.h"

#include <filesystem>

namespace libra::simulation {
namespace {

CheckpointId parse_checkpoint_id(const std::filesystem::path& path) {
  return {*storage::parse_series_name(path.parent_path().filename()), *storage::parse_checkpoint_name(path.filename())};
}

void add_directory(storage::SimulatedDisk& disk, const std::string& path, const CheckpointId& id, StoredFiles& files) {
  for (const std::string& name : disk.list_directory(path)) {
    const bool is_intact = !disk.is_corrupted(storage::join_path(path, name));
    if (is_intact) files.intact_names.insert(name);
    if (name != storage::kCommitFileName) continue;
    files.has_corrupted_record |= !is_intact;
    if (!is_intact) continue;
    storage::CommitRecord record = storage::read_commit_record(disk, path, id.first, id.second);
    if (!files.record || record.revision > files.record->revision) files.record = std::move(record);
  }
}

}  // namespace

bool StoredFiles::can_decode() const {
  if (!record) return false;
  const auto is_intact = [this](const storage::FileId& file) {
    return intact_names.contains(record->get_file_name(file));
  };
  for (int rank = 0; rank < record->get_rank_count(); ++rank) {
    if (is_intact({rank})) continue;
    const std::vector<storage::FileId> fragments = record->list_fragments(rank);
    if (fragments.empty()) return false;
    if (std::ranges::count_if(fragments, is_intact) < record->fragment_sets.at(fragments.front().rank).data_count)
      return false;
  }
  return true;
}

std::map<CheckpointId, StoredFiles> list_stored_files(HostDisks& disks, const std::set<int>& hosts) {
  std::map<CheckpointId, StoredFiles> checkpoints;
  for (const int host : hosts) {
    for (const std::string& path : disks.list_checkpoint_paths(host)) {
      const CheckpointId id = parse_checkpoint_id(path);
      add_directory(disks.get_disk(host), path, id, checkpoints[id]);
    }
    if (disks.is_shared()) break;
  }
  return checkpoints;
}

bool is_last_attempt_corrupted(HostDisks& disks, const std::set<int>& hosts) {
  std::map<storage::Generation, bool> has_intact_record;
  for (const int host : hosts) {
    storage::SimulatedDisk& disk = disks.get_disk(host);
    for (const std::string& path : disks.list_attempt_paths(host)) {
      if (std::ranges::count(disk.list_directory(path), storage::kAttemptFileName) == 0) continue;
      const storage::Generation generation = *storage::parse_attempt_name(std::filesystem::path(path).filename());
      const bool is_intact = !disk.is_corrupted(storage::join_path(path, storage::kAttemptFileName));
      has_intact_record[generation] |= is_intact;
    }
  }
  return !has_intact_record.empty() && !has_intact_record.rbegin()->second;
}

}  // namespace libra::simulation
