#include "tool/checkpoint_directory.h"

#include <algorithm>
#include <climits>

#include "storage/block_reader.h"

namespace libra {
namespace {

bool is_name_below_node(const std::string& name) {
  return storage::parse_series_name(name) || storage::parse_checkpoint_name(name) || storage::parse_shard_name(name);
}

}  // namespace

int VerifiedCheckpoint::count_tolerated_disk_losses(const storage::CommitRecord& commit, int rank) const {
  int loss_count = INT_MAX;
  for (const storage::FileId& shard : commit.list_shard_files(rank))
    loss_count = std::min(loss_count, count_tolerated_disk_losses(commit, shard));
  return loss_count;
}

// After a change of the node count one directory can hold several files of a rank, of which only one counts.
int VerifiedCheckpoint::count_tolerated_disk_losses(const storage::CommitRecord& commit,
                                                    const storage::FileId& shard) const {
  if (copies.select_sources(commit, shard).empty()) return -1;
  std::vector<storage::FileId> files = commit.list_fragments(shard.rank, shard.layer);
  files.insert(files.begin(), shard);
  storage::CopyMap independent_copies;
  std::set<std::string> counted_directories;
  for (const storage::FileId& file : files) {
    if (!node_directories.contains(file)) continue;
    for (const std::string& directory : node_directories.at(file)) {
      if (!counted_directories.insert(directory).second) continue;
      independent_copies.add_copies(file, {.count = 1});
      if (!file.is_shard()) break;
    }
  }
  return std::max(independent_copies.count_tolerated_losses(commit, shard), 0);
}

CheckpointDirectory::CheckpointDirectory(const std::string& directory) {
  for (const std::string& name : disk_.list_directory(directory)) {
    is_archive_ |= name == storage::kArchiveName;
    if (storage::parse_node_name(name) || name == storage::kArchiveName)
      node_directories_.push_back(storage::join_path(directory, name));
  }
  if (node_directories_.empty() && std::ranges::any_of(disk_.list_directory(directory), is_name_below_node)) {
    throw_error(ErrorClass::kArgument,
                "D={} is inside a checkpoint directory; pass the job's --checkpoint-dir, which holds node-I",
                directory);
  }
  for (const std::string& node_directory : node_directories_) inventory_.scan_node_directory(disk_, node_directory);
  const std::set<storage::SeriesId> discarded_ids = inventory_.list_discarded_series();
  const std::set<storage::SeriesId> restored_ids = inventory_.list_restored_series(discarded_ids);
  for (const storage::SeriesId id : discarded_ids) {
    if (!restored_ids.contains(id) && !inventory_.has_continued_after_discard(id)) inventory_.series.erase(id);
  }
  std::erase_if(inventory_.series, [](const auto& entry) { return !entry.second.has_checkpoint(); });
}

VerifiedCheckpoint CheckpointDirectory::verify_checkpoint(const storage::CommitRecord& commit) {
  VerifiedCheckpoint result;
  for (const std::string& directory : node_directories_) {
    const std::string path = storage::get_checkpoint_path(directory, commit.series, commit.version);
    // A running job may create a file just after the failed read, or delete it just before.
    const auto verify_file = [&](const std::string& name, const auto& read_file) {
      const auto is_listed = [&] { return std::ranges::count(disk_.list_directory(path), name) > 0; };
      storage::Outcome failure = storage::capture_failure(read_file);
      if (failure && is_listed()) failure = storage::capture_failure(read_file);
      if (failure && is_listed()) result.damage_texts.push_back(failure->text);
      return failure;
    };
    if (!verify_file(storage::kCommitFileName,
                     [&] { storage::read_commit_record(disk_, path, commit.series, commit.version); }))
      ++result.commit_record_count;
    for (const storage::FileId& file : storage::list_stored_files(disk_, path, commit)) {
      storage::Outcome damage = verify_file(commit.get_file_name(file), [&] {
        storage::BlockReader reader = storage::open_stored_file(disk_, path, commit, file);
        while (!reader.is_at_end()) reader.read_block();
        result.paths.emplace(file, storage::join_path(path, commit.get_file_name(file)));
        result.node_directories[file].push_back(directory);
      });
      result.copies.add_copies(file, {.count = damage ? 0 : 1, .damage = damage});
    }
  }
  return result;
}

bool CheckpointDirectory::is_superseded(const storage::CommitRecord& commit) {
  storage::Inventory inventory;
  for (const std::string& directory : node_directories_) inventory.scan_node_directory(disk_, directory);
  const storage::SeriesInventory& series = inventory.series[commit.series];
  const storage::Version last_version = series.get_last_version();
  if (last_version <= inventory_.series.at(commit.series).get_last_version()) return false;
  const auto previous = series.find_previous_checkpoint(series.commits.at(last_version));
  return !previous || previous->version != commit.version;
}

}  // namespace libra
