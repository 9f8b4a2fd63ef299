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

std::vector<FileId> CopyMap::select_sources(const CommitRecord& checkpoint, int rank) const {
  if (count_copies({rank}) > 0) return {{rank}};
  std::vector<FileId> fragments = list_intact_fragments(checkpoint, rank);
  if (!fragments.empty()) fragments.resize(checkpoint.fragment_sets.at(fragments.front().rank).data_count);
  return fragments;
}

int CopyMap::count_tolerated_losses(const CommitRecord& checkpoint, int rank) const {
  const std::vector<FileId> fragments = list_intact_fragments(checkpoint, rank);
  if (fragments.empty()) return count_copies({rank}) - 1;
  return count_copies({rank}) + std::ssize(fragments) - checkpoint.fragment_sets.at(fragments.front().rank).data_count;
}

std::vector<int> CopyMap::list_lost_ranks(const CommitRecord& checkpoint) const {
  std::vector<int> ranks;
  for (int rank = 0; rank < checkpoint.get_rank_count(); ++rank) {
    if (select_sources(checkpoint, rank).empty()) ranks.push_back(rank);
  }
  return ranks;
}

bool CopyMap::can_other_files_decode(const CommitRecord& checkpoint) const {
  CopyMap others;
  for (int rank = 0; rank < checkpoint.get_rank_count(); ++rank) {
    std::vector<FileId> rank_files = checkpoint.list_fragments(rank);
    rank_files.push_back({rank});
    for (const FileId& file : rank_files) others.files[file].count = count_copies(file) == 0 ? 1 : 0;
  }
  return others.list_lost_ranks(checkpoint).empty();
}

void CopyMap::check_is_complete(const CommitRecord& checkpoint) const {
  const std::vector<int> missing_ranks = list_lost_ranks(checkpoint);
  Outcome damage;
  for (const int rank : missing_ranks) merge(damage, find_damage(checkpoint, rank));
  if (missing_ranks.empty()) return;
  throw_error(ErrorClass::kIo, "the checkpoint of step {} is missing {}, of which no node has an intact copy{}{}",
              checkpoint.step, format_rank_list(missing_ranks),
              checkpoint.fragment_sets.empty() ? "" : " and too few have a fragment",
              damage ? "; " + damage->text : "");
}

// Returns none if they are too few to decode.
std::vector<FileId> CopyMap::list_intact_fragments(const CommitRecord& checkpoint, int rank) const {
  std::vector<FileId> fragments = checkpoint.list_fragments(rank);
  std::erase_if(fragments, [this](const FileId& file) { return count_copies(file) == 0; });
  if (!fragments.empty() && fragments.size() < checkpoint.fragment_sets.at(fragments.front().rank).data_count)
    return {};
  return fragments;
}

Outcome CopyMap::find_damage(const CommitRecord& checkpoint, int rank) const {
  std::vector<FileId> candidates = checkpoint.list_fragments(rank);
  candidates.insert(candidates.begin(), FileId{rank});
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
