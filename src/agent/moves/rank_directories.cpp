#include "agent/moves/rank_directories.h"

#include <filesystem>

#include "storage/layout.h"

namespace libra {

std::string RankDirectories::get_path(int local_index) const {
  if (!segments_.get_rank_status(local_index).has_checkpoint_files) return "";
  const int rank = segments_.get_first_rank() + local_index;
  if (earlier_paths_.contains(rank) && !earlier_paths_.at(rank).empty()) return earlier_paths_.at(rank);
  std::error_code error;
  return std::filesystem::weakly_canonical(attempt_path_, error) /
         format_text("{}{}", storage::kRankDirectoryPrefix, rank);
}

void RankDirectories::add_uses(std::vector<storage::PathUses>& uses) const {
  for (int local_index = 0; local_index < std::ssize(uses); ++local_index) {
    const std::string path = get_path(local_index);
    if (path.empty()) continue;
    const int rank = segments_.get_first_rank() + local_index;
    std::error_code error;
    if (!is_directory(std::filesystem::symlink_status(path, error)))
      throw_error(ErrorClass::kOther, "the files of MPIX_Checkpoint_get_directory of rank {} are not in {}", rank,
                  path);
    uses[local_index].changed_paths.insert(path);
    for (std::filesystem::recursive_directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error))
      uses[local_index].changed_paths.insert(entry->path());
    if (error) throw_error(ErrorClass::kIo, "cannot list {} of rank {}: {}", path, rank, error.message());
  }
}

}  // namespace libra
