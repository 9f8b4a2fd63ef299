#include "storage/copy_map.h"

#include "base/rank_list.h"

namespace libra::storage {

void CopyMap::add_copies(const FileId& file, FileCopies copies) {
  FileCopies& merged = files[file];
  if (!merged.source) merged.source = copies.source;
  merged.count += copies.count;
  merged.is_in_place |= copies.is_in_place;
  merge(merged.damage, std::move(copies.damage));
  if (merged.source) merged.damage.reset();
}

std::vector<FileId> CopyMap::select_sources(const CommitRecord& checkpoint, const FileId& shard) const {
  if (count_copies(shard) > 0) return {shard};
  std::vector<FileId> fragments = list_intact_fragments(checkpoint, shard);
  if (!fragments.empty()) fragments.resize(checkpoint.get_fragment_set(fragments.front()).data_count);
  return fragments;
}

int CopyMap::count_tolerated_losses(const CommitRecord& checkpoint, const FileId& shard) const {
  const std::vector<FileId> fragments = list_intact_fragments(checkpoint, shard);
  if (fragments.empty()) return count_copies(shard) - 1;
  return count_copies(shard) + std::ssize(fragments) - checkpoint.get_fragment_set(fragments.front()).data_count;
}

// The worst losses are those of the whole copies, and then of the nodes with the most fragments.
int CopyMap::count_tolerated_node_losses(const CommitRecord& checkpoint, const FileId& shard, int owner) const {
  std::set<int> copy_nodes{owner};
  if (count_copies(shard) > 0) copy_nodes.insert(*files.at(shard).source);
  int fatal_count = static_cast<int>(copy_nodes.size());
  std::vector<FileId> fragments = list_intact_fragments(checkpoint, shard);
  std::erase_if(fragments, [&](const FileId& file) { return copy_nodes.contains(*files.at(file).source); });
  if (fragments.empty()) return fatal_count - 1;
  std::map<int, int> fragment_counts;  // by node
  for (const FileId& file : fragments) ++fragment_counts[*files.at(file).source];
  std::multiset<int, std::greater<>> sorted_counts;
  for (const auto& [node_index, count] : fragment_counts) sorted_counts.insert(count);
  auto surplus_count = std::ssize(fragments) - checkpoint.get_fragment_set(fragments.front()).data_count;
  for (auto count = sorted_counts.begin(); surplus_count >= 0; ++fatal_count) surplus_count -= *count++;
  return fatal_count - 1;
}

std::vector<FileId> CopyMap::list_lost_files(const CommitRecord& checkpoint) const {
  std::vector<FileId> shards = checkpoint.list_shard_files();
  std::erase_if(shards, [&](const FileId& shard) { return !select_sources(checkpoint, shard).empty(); });
  return shards;
}

std::vector<int> CopyMap::list_lost_ranks(const CommitRecord& checkpoint) const {
  std::vector<int> ranks;
  for (const FileId& shard : list_lost_files(checkpoint)) {
    if (ranks.empty() || ranks.back() != shard.rank) ranks.push_back(shard.rank);
  }
  return ranks;
}

bool CopyMap::can_other_files_decode(const CommitRecord& checkpoint) const {
  CopyMap others;
  for (const FileId& shard : checkpoint.list_shard_files()) {
    std::vector<FileId> sources = checkpoint.list_fragments(shard.rank, shard.layer);
    sources.push_back(shard);
    for (const FileId& file : sources) others.files[file].count = count_copies(file) == 0 ? 1 : 0;
  }
  return others.list_lost_files(checkpoint).empty();
}

void CopyMap::check_is_complete(const CommitRecord& checkpoint) const {
  const std::vector<int> missing_ranks = list_lost_ranks(checkpoint);
  Outcome damage;
  for (const FileId& shard : list_lost_files(checkpoint)) merge(damage, find_damage(checkpoint, shard));
  if (missing_ranks.empty()) return;
  throw_error(ErrorClass::kIo, "the checkpoint of {} is missing {}, of which no node has an intact copy{}{}",
              checkpoint.describe(), format_rank_list(missing_ranks),
              checkpoint.fragment_sets.empty() ? "" : " and too few have a fragment",
              damage ? "; " + damage->text : "");
}

// Returns none if they are too few to decode.
std::vector<FileId> CopyMap::list_intact_fragments(const CommitRecord& checkpoint, const FileId& shard) const {
  std::vector<FileId> fragments = checkpoint.list_fragments(shard.rank, shard.layer);
  std::erase_if(fragments, [this](const FileId& file) { return count_copies(file) == 0; });
  if (!fragments.empty() && fragments.size() < checkpoint.get_fragment_set(fragments.front()).data_count) return {};
  return fragments;
}

Outcome CopyMap::find_damage(const CommitRecord& checkpoint, const FileId& shard) const {
  std::vector<FileId> candidates = checkpoint.list_fragments(shard.rank, shard.layer);
  candidates.insert(candidates.begin(), shard);
  for (const FileId& file : candidates) {
    if (files.contains(file) && files.at(file).damage) return files.at(file).damage;
  }
  return std::nullopt;
}

void merge(CopyMap& map, CopyMap other) {
  merge(map.failure, std::move(other.failure));
  merge(map.fetch_failure, std::move(other.fetch_failure));
  for (auto& [file, copies] : other.files) map.add_copies(file, std::move(copies));
}

std::vector<FileId> list_stored_files(Disk& disk, const std::string& checkpoint_path, const CommitRecord& checkpoint) {
  std::vector<FileId> files;
  for (const std::string& name : disk.list_directory(checkpoint_path)) {
    if (const std::optional<FileId> file = checkpoint.find_file(name)) files.push_back(*file);
  }
  return files;
}

}  // namespace libra::storage
