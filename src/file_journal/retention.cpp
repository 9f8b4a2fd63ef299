#include "file_journal/retention.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"
#include "file_journal/log_reader.h"
#include "file_journal/undo_plan.h"

namespace libra::file_journal {
namespace {

constexpr std::size_t kMaxPrunedPathCount = 64;

UndoPlan read_plan_from(const RootDirectory& old_root, const JobLocation& job, Interval first_interval) {
  const RootDirectory root(old_root.get_path());
  std::set<Interval> intervals = root.list_entries(kIntervalPrefix);
  intervals.erase(intervals.begin(), intervals.lower_bound(first_interval));
  return read_undo_plan(root, intervals, job);
}

bool has_inode(const std::string& path, std::uint64_t inode) {
  const std::optional<struct stat> status = find_status(path);
  return status && status->st_ino == inode;
}

// Returns the inode of the file that `path` named before `interval`, if that interval has destroyed its contents.
std::optional<std::uint64_t> find_destroyed_file(const UndoPlan& interval_plan, const std::string& path) {
  const auto entry = interval_plan.entries.find(path);
  const auto is_truncated_file = [&](const auto& contents) {
    return contents.second.is_truncated &&
           (entry != interval_plan.entries.end() ? contents.first == entry->second.header.inode
                                                 : contents.second.first_path == path);
  };
  const auto contents = std::ranges::find_if(interval_plan.contents, is_truncated_file);
  if (contents != interval_plan.contents.end()) return contents->first;
  if (entry == interval_plan.entries.end() || !S_ISREG(entry->second.header.mode)) return std::nullopt;
  const std::uint64_t inode = entry->second.header.inode;
  const auto names_file = [&](const auto& other) { return has_inode(other.first, inode); };
  return std::ranges::any_of(interval_plan.entries, names_file) ? std::nullopt : std::optional(inode);
}

// The path under which the file with `inode` can be read now, or an empty one.
std::string locate_file(const UndoPlan& plan, const std::string& path, std::uint64_t inode) {
  for (const auto& [name, entry] : plan.entries) {
    if (entry.header.inode == inode && !entry.kept_path.empty()) return entry.kept_path;
  }
  return has_inode(path, inode) ? path : "";
}

bool starts_with_file(const std::string& path, const File& prefix) {
  const std::optional<struct stat> status = find_status(path);
  if (!status || !S_ISREG(status->st_mode)) return false;
  const File file(path, O_RDONLY);
  for (std::uint64_t offset = 0;; offset += kMiB) {
    const Bytes bytes = prefix.read_bytes(offset, kMiB);
    if (file.read_bytes(offset, bytes.size()) != bytes) return false;
    if (bytes.size() < kMiB) return true;
  }
}

// The records are read after the files, so they cover whatever the ranks have changed during the copies.
std::vector<KeptFile> keep_files_of_restart(const RootDirectory& root, const JobLocation& job, Interval checkpoint,
                                            Interval first_interval, const std::set<std::string>& open_paths) {
  const UndoPlan interval_plan = read_undo_plan(root, {first_interval}, job);
  std::map<std::string, std::uint64_t> inodes;
  for (const std::string& path : interval_plan.list_paths()) {
    if (!open_paths.contains(path) && !find_status(format_text("{}/{}{:x}", root.get_path(kOpenFilesPrefix, checkpoint),
                                                               kPathLogPrefix, hash_path(path))))
      continue;
    if (const std::optional<std::uint64_t> inode = find_destroyed_file(interval_plan, path)) inodes[path] = *inode;
  }
  if (inodes.empty()) return {};
  const auto get_copy_path = [&](const std::string& path) {
    return format_text("{}.before-restart-{}", path, first_interval.generation - 1);
  };
  const std::string suffix = ".incomplete";
  UndoPlan plan = read_plan_from(root, job, first_interval);
  for (const auto& [path, inode] : inodes) {
    const File copy(get_copy_path(path) + suffix, O_WRONLY | O_CREAT | O_TRUNC);
    const std::string source_path = locate_file(plan, path, inode);
    if (source_path.empty()) continue;
    const File source(source_path, O_RDONLY);
    const auto contents = plan.contents.find(inode);
    const std::uint64_t size =
        contents != plan.contents.end() ? contents->second.header.size : source.read_status().st_size;
    copy.copy_range(source, {0, size});
    copy.resize(size);
    ::fchmod(copy.get_descriptor(), (source.read_status().st_mode & ACCESSPERMS) | S_IRUSR | S_IWUSR);
  }
  plan = read_plan_from(root, job, first_interval);
  std::vector<KeptFile> kept_files;
  for (const auto& [path, inode] : inodes) {
    const std::string copy_path = get_copy_path(path);
    const File copy(copy_path + suffix, O_RDWR);
    if (const auto contents = plan.contents.find(inode); contents != plan.contents.end())
      contents->second.restore(copy);
    if (copy.read_status().st_size == 0 || starts_with_file(path, copy) || starts_with_file(copy_path, copy)) {
      ::unlink((copy_path + suffix).c_str());
      continue;
    }
    copy.sync();
    std::string final_path = copy_path;
    while (find_status(final_path)) final_path += '~';
    if (::rename((copy_path + suffix).c_str(), final_path.c_str()) < 0) throw_file_error("create", final_path);
    sync_directory(get_parent_path(path));
    kept_files.push_back({path, final_path});
  }
  return kept_files;
}

std::set<std::string> sample_changed_paths(const std::string& interval_directory) {
  std::set<std::string> paths;
  for (const std::string& name : list_names(interval_directory)) {
    if (paths.size() == kMaxPrunedPathCount) break;
    if (name.starts_with(kLinkPrefix) || name.starts_with(kMoveLogPrefix)) continue;
    for (const LoggedRecord& record : read_log(format_text("{}/{}", interval_directory, name), 1))
      paths.insert(record.path);
  }
  return paths;
}

// A rollback that would need the deleted intervals names these paths in its refusal.
void record_pruning(const RootDirectory& root, const std::set<Interval>& intervals) {
  std::set<std::string> paths = sample_changed_paths(root.get_path(kIntervalPrefix, *intervals.rbegin()));
  const std::set<Interval> markers = root.list_entries(kPrunedPrefix);
  for (const Interval marker : markers) {
    for (const std::string& path : read_path_list(root.get_path(kPrunedPrefix, marker))) {
      if (paths.size() < kMaxPrunedPathCount) paths.insert(path);
    }
  }
  const Interval last = markers.empty() ? *intervals.rbegin() : std::max(*intervals.rbegin(), *markers.rbegin());
  write_path_list(root.get_path(kPrunedPrefix, last), paths);
  for (const Interval marker : markers) {
    if (marker != last) ::unlink(root.get_path(kPrunedPrefix, marker).c_str());
  }
}

}  // namespace

std::vector<KeptFile> keep_truncated_files(const RootDirectory& root, const JobLocation& job, const History& history,
                                           const std::set<std::string>& open_paths) {
  std::vector<KeptFile> kept_files;
  const std::set<Interval> checked_intervals = root.list_entries(kCheckedPrefix);
  for (const Interval interval : root.list_entries(kIntervalPrefix)) {
    const auto entry = history.last_boundaries.find(interval.generation);
    if (interval.boundary != 0 || entry == history.last_boundaries.end() || entry == history.last_boundaries.begin() ||
        checked_intervals.contains(interval))
      continue;
    const Interval checkpoint{std::prev(entry)->first, std::prev(entry)->second};
    if (!open_paths.empty() || root.list_entries(kOpenFilesPrefix).contains(checkpoint))
      std::ranges::move(keep_files_of_restart(root, job, checkpoint, interval, open_paths),
                        std::back_inserter(kept_files));
    touch_file(root.get_path(kCheckedPrefix, interval));
  }
  return kept_files;
}

void prune_root(const RootDirectory& root, Interval oldest_boundary) {
  std::set<Interval> intervals = root.list_entries(kIntervalPrefix);
  intervals.erase(intervals.lower_bound(oldest_boundary), intervals.end());
  if (!intervals.empty()) record_pruning(root, intervals);
  for (const char* prefix : {kIntervalPrefix, kOpenFilesPrefix, kCheckedPrefix}) {
    for (const Interval entry : root.list_entries(prefix)) {
      if (entry < oldest_boundary) root.discard_entry(prefix, entry);
    }
  }
  for (const char* prefix : {kRunningPrefix, kEndedPrefix, kOwnerPrefix, kUndonePrefix, kReplacedPrefix}) {
    for (const Interval entry : root.list_entries(prefix)) {
      if (entry.generation < oldest_boundary.generation) remove_tree(root.get_path(prefix, entry));
    }
  }
  for (const Interval entry : root.list_entries(kRemovedPrefix)) {
    if (entry.generation <= oldest_boundary.generation) root.discard_entry(kRemovedPrefix, entry);
  }
  for (const std::string& name : list_names(root.get_path())) {
    if (name.starts_with(kTrashPrefix)) remove_tree(root.get_path(name));
  }
}

// The marker goes first, so that no later job rolls back to the start with a part of the records.
void remove_root(const RootDirectory& root, bool includes_removed_files) {
  ::unlink(root.get_path(kCheckpointMarkerName).c_str());
  for (const std::string& name : list_names(root.get_path())) {
    const bool is_kept = !includes_removed_files && !root.list_entries(kRemovedPrefix).empty() &&
                         (name.starts_with(kRemovedPrefix) || name.starts_with(kIdentityPrefix));
    if (!is_kept) remove_tree(root.get_path(name));
  }
  ::rmdir(root.get_path().c_str());
}

}  // namespace libra::file_journal
