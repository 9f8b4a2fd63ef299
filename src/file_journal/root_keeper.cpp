#include "file_journal/root_keeper.h"

#include <algorithm>
#include <utility>

#include "file_journal/activity_stamps.h"
#include "file_journal/file_operations.h"
#include "file_journal/record.h"

namespace libra::file_journal {

void RootKeeper::reopen_stamps() {
  for (const RootDirectory& root : list_roots()) {
    for (const std::uint32_t generation : continued_generations_) reopen_stamp(root, generation, node_index_);
  }
}

void RootKeeper::renew_stamps() {
  for (const RootDirectory& root : list_roots()) {
    for (const std::uint32_t generation : list_stamped_generations()) renew_stamp(root, generation, node_index_);
  }
}

void RootKeeper::end_stamps() {
  for (const RootDirectory& root : list_roots()) {
    for (const std::uint32_t generation : list_stamped_generations()) end_stamp(root, generation, node_index_);
  }
}

std::set<std::uint32_t> RootKeeper::list_stamped_generations() const {
  std::set<std::uint32_t> generations = continued_generations_;
  generations.insert(generation_);
  return generations;
}

// A host that the job has lost keeps the intervals of that attempt. A rollback skips them once an interval follows that
// its checkpoint includes.
void RootKeeper::supersede_records(const std::set<std::string>& paths, Interval checkpoint_boundary) {
  for (const RootDirectory& root : list_roots()) {
    const std::set<Interval> intervals = root.list_entries(kIntervalPrefix);
    if (intervals.empty()) continue;
    write_path_list(root.get_path(kReplacedPrefix, {generation_, node_index_}), paths);
    if (history_.includes(*intervals.rbegin())) continue;
    const Interval last_saved{checkpoint_boundary.generation, checkpoint_boundary.boundary - 1};
    const bool precedes_checkpoint = intervals.rbegin()->generation < checkpoint_boundary.generation;
    create_directories(root.get_path(kIntervalPrefix, precedes_checkpoint ? last_saved : Interval{generation_, 0}));
  }
}

void RootKeeper::remove_checkpoint_markers() {
  for (const RootDirectory& root : list_roots()) ::unlink(root.get_path(kCheckpointMarkerName).c_str());
}

// The first confirmation has discarded the checkpoints of earlier series.
std::vector<KeptFile> RootKeeper::handle_confirmation(History history, Interval oldest_boundary) {
  history_ = std::move(history);
  std::vector<KeptFile> kept_files;
  for (const RootDirectory& root : list_owned_roots()) {
    std::ranges::move(keep_truncated_files(root, job_, history_, carried_open_paths_), std::back_inserter(kept_files));
    prune_root(root, oldest_boundary);
  }
  if (std::exchange(has_removed_earlier_roots_, true)) return kept_files;
  for (const RootDirectory& root : find_earlier_roots(job_)) {
    if (!ActivityStamps(root).may_be_in_use()) remove_root(root, true);
  }
  return kept_files;
}

// A finished job can be resumed from its checkpoints, but not from its start.
std::vector<KeptFile> RootKeeper::handle_job_success() {
  std::vector<KeptFile> kept_files;
  History history = history_;
  history.last_boundaries[generation_] = UINT32_MAX;
  for (const RootDirectory& root : list_owned_roots()) {
    if (history_.is_start()) {
      remove_root(root, false);
    } else {
      std::ranges::move(keep_truncated_files(root, job_, history, carried_open_paths_), std::back_inserter(kept_files));
    }
  }
  return kept_files;
}

std::vector<RootDirectory> RootKeeper::list_roots() {
  std::vector<RootDirectory> roots = find_roots(job_);
  std::set<std::string> paths;
  for (const RootDirectory& root : roots) paths.insert(root_ownership_.try_emplace(root.get_path()).first->first);
  // Another node may have removed the pointer.
  for (const auto& [path, is_owned] : root_ownership_) {
    if (!paths.contains(path) && find_status(path)) roots.emplace_back(path);
  }
  for (const RootDirectory& root : roots) {
    if (!history_.is_start() && !root.has_entry(kConfirmationMarkerName))
      ::mkdir(root.get_path(kConfirmationMarkerName).c_str(), S_IRWXU);
  }
  return roots;
}

std::vector<RootDirectory> RootKeeper::list_owned_roots() {
  std::vector<RootDirectory> roots = list_roots();
  std::erase_if(roots, [this](const RootDirectory& root) {
    std::optional<bool>& is_owned = root_ownership_[root.get_path()];
    if (is_owned) return !*is_owned;
    // A full disk needs the pruning most.
    is_owned = ::mkdir(root.get_path(kOwnerPrefix, {generation_, 0}).c_str(), S_IRWXU) == 0 || errno != EEXIST;
    return !*is_owned;
  });
  return roots;
}

}  // namespace libra::file_journal
