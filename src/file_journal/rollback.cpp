#include "file_journal/rollback.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"
#include "file_journal/interval_writer.h"
#include "file_journal/path_filter.h"

namespace libra::file_journal {
namespace {

constexpr std::uint32_t kRollbackBoundary = UINT32_MAX;

[[noreturn]] void refuse_rollback(const std::string& path, const std::string& reason) {
  throw_error(ErrorClass::kOther, "{0} {1}; to continue with it as it is, pass --rollback-exclude '{0}'", path, reason);
}

bool is_original_entry(const std::string& path, const struct stat& status, const OriginalEntry& original) {
  if ((status.st_mode & S_IFMT) != (original.header.mode & S_IFMT)) return false;
  if (S_ISDIR(status.st_mode)) return true;
  if (S_ISLNK(status.st_mode)) return read_link_target(path) == original.link_target;
  if (const auto kept_status = original.kept_path.empty() ? std::nullopt : find_status(original.kept_path))
    return kept_status->st_ino == status.st_ino;
  return status.st_ino == original.header.inode;
}

// A file that the job has made read-only gets its permissions back.
void restore_contents(const std::string& path, const std::string& name, const OriginalContents& original,
                      RemovedFiles& removed_files, const std::function<void()>& before_change) {
  const mode_t mode = original.header.mode & ALLPERMS;
  const bool lacks_access = ::access(path.c_str(), R_OK | W_OK) < 0;
  if (lacks_access) ::chmod(path.c_str(), mode | S_IRUSR | S_IWUSR);
  const File file(path, O_RDWR);
  if (lacks_access) ::fchmod(file.get_descriptor(), mode);
  if (const std::vector<ByteRange> ranges = original.list_changed_ranges(file); !ranges.empty())
    removed_files.copy_ranges(name, file, ranges);
  original.restore(file, before_change);
  const std::int64_t time_ns = original.header.modification_time_ns;
  const timespec times[] = {{0, UTIME_OMIT}, {time_ns / 1'000'000'000, time_ns % 1'000'000'000}};
  if (time_ns != 0) ::futimens(file.get_descriptor(), times);
  file.sync();
}

}  // namespace

Rollback::Rollback(RootDirectory root, RollbackOptions options)
    : root_(std::move(root)), options_(std::move(options)), stamps_(root_), intervals_(select_intervals()) {
  // A job without checkpoints restarts from its own files.
  if (options_.history.is_start() && !options_.has_checkpoints && !root_.has_entry(kCheckpointMarkerName)) return;
  check_history_is_reachable();
  plan_ = read_undo_plan(root_, intervals_, options_.job);
  for (const auto& [path, original] : plan_.entries) {
    if (S_ISREG(original.header.mode) && !is_excluded(path)) original_paths_.emplace(original.header.inode, path);
  }
  locate_moved_files();
  for (const auto& [path, original] : plan_.entries) plan_entry(path, original);
  for (const Interval interval : root_.list_entries(kUndonePrefix))
    restored_paths_.merge(read_path_list(root_.get_path(kUndonePrefix, interval)));
  std::multimap<Interval, std::uint64_t, std::greater<>> inodes;
  for (const auto& [inode, original] : plan_.contents) inodes.emplace(original.first_interval, inode);
  for (const auto& [interval, inode] : inodes) plan_contents(inode, plan_.contents.at(inode));
}

// An interval that the checkpoint lacks but that precedes one that it includes comes from a process that had outlived
// its attempt. Undoing it would destroy later output.
std::set<Interval> Rollback::select_intervals() const {
  std::set<Interval> intervals = root_.list_entries(kIntervalPrefix);
  for (const Interval first : root_.list_entries(kObsoletePrefix))
    intervals.erase(intervals.lower_bound(first), intervals.end());
  const auto last_included = std::find_if(intervals.rbegin(), intervals.rend(),
                                          [this](Interval interval) { return options_.history.includes(interval); });
  intervals.erase(intervals.begin(), last_included.base());
  for (const Interval pruned : root_.list_entries(kPrunedPrefix)) {
    if (pruned < options_.history.get_boundary()) intervals.erase(intervals.begin(), intervals.upper_bound(pruned));
  }
  return intervals;
}

void Rollback::check_history_is_reachable() const {
  const auto check_paths = [this](const char* prefix, Interval interval, const char* reason) {
    for (const std::string& path : read_path_list(root_.get_path(prefix, interval))) {
      if (!is_excluded(path)) refuse_rollback(path, reason);
    }
  };
  for (const Interval interval : root_.list_entries(kPrunedPrefix)) {
    if (interval >= options_.history.get_boundary())
      check_paths(kPrunedPrefix, interval, "has changed since, and its undo records no longer reach so far back");
  }
  for (const Interval interval : root_.list_entries(kUndonePrefix)) {
    if (options_.history.includes(interval) && interval.generation >= options_.history.last_boundaries.begin()->first)
      check_paths(kUndonePrefix, interval, "has been rolled back to an earlier checkpoint, so resume from that one");
  }
}

// A file that has only been renamed has no link. Its present path serves as one until link_moved_files.
void Rollback::locate_moved_files() {
  std::map<std::uint64_t, std::string> present_paths;
  for (const auto& [path, original] : plan_.entries) {
    if (const auto status = find_entry_status(path); status && S_ISREG(status->st_mode) && !original.is_from_move)
      present_paths[status->st_ino] = path;
  }
  for (const auto& [inode, path] : original_paths_) {
    OriginalEntry& original = plan_.entries.at(path);
    if (!original.kept_path.empty()) continue;
    const auto is_file = [this](const std::string& candidate) {
      const std::optional<struct stat> status = find_entry_status(candidate);
      return status && S_ISREG(status->st_mode);
    };
    if (original.origin.is_original_tree) {
      if (present_paths.contains(inode)) original.kept_path = present_paths.at(inode);
    } else {
      const std::vector<std::string>& moves = plan_.moves[inode];
      const auto last_move = std::find_if(moves.rbegin(), moves.rend(), is_file);
      original.kept_path = last_move != moves.rend() ? *last_move : is_file(path) ? path : "";
    }
    if (original.kept_path.empty() || original.kept_path == path) continue;
    if (const auto status = find_status(original.kept_path))
      check_is_unmodified(original.kept_path, *status, original.origin);
    link_paths_[original.kept_path] =
        format_text("{}/{}{:x}", root_.get_path(kIntervalPrefix, original.first_interval), kLinkPrefix, inode);
  }
}

void Rollback::plan_entry(const std::string& path, const OriginalEntry& original) {
  if (is_excluded(path)) return;
  const std::optional<struct stat> status = find_entry_status(path);
  const mode_t mode = original.header.mode;
  if (status ? is_original_entry(path, *status, original) : mode == 0) return;
  if (status && !S_ISDIR(status->st_mode) && !original_paths_.contains(status->st_ino))
    check_is_unmodified(path, *status, original.origin);
  if (S_ISREG(mode) && original.kept_path.empty()) {
    const auto contents = plan_.contents.find(original.header.inode);
    if (contents == plan_.contents.end() || !contents->second.has_saved_bytes_from(0))
      refuse_rollback(path,
                      "was renamed or removed after it, but something else has moved or removed the file or its copy");
  }
  entry_changes_.push_back({path, &original, status.has_value()});
}

void Rollback::plan_contents(std::uint64_t inode, const OriginalContents& original) {
  const auto [first_name, names_end] = original_paths_.equal_range(inode);
  for (auto name = first_name; name != names_end; ++name) {
    const ContentChange change{name->second, name->second, plan_.entries.at(name->second).kept_path, &original};
    if (!change.current_path.empty()) return plan_content_change(change);
    content_changes_.push_back(change);  // Without a hard link, each name gets a copy.
  }
  if (first_name != names_end) return;
  const std::string& path = original.first_path;
  if (original.header.kind == RecordKind::kUnnamedSize) {
    const std::string name = path.substr(0, path.rfind(" (deleted)"));
    if (!original.kept_path.empty() && !is_excluded(name))
      plan_content_change({original.kept_path, name, original.kept_path, &original});
  } else if (!is_excluded(path)) {
    plan_contents_in_place(inode, original);
  }
}

// For a file whose inode has lost no name.
void Rollback::plan_contents_in_place(std::uint64_t inode, const OriginalContents& original) {
  const std::string& first_path = original.first_path;
  const bool may_have_other_inode = !original.origin.is_original_tree || restored_paths_.contains(first_path);
  if (const auto entry = plan_.entries.find(first_path); entry != plan_.entries.end()) {
    // The path named something else before, so the file is newer than the checkpoint.
    if (entry->second.first_interval <= original.first_interval) return;
    if (may_have_other_inode && S_ISREG(entry->second.header.mode))
      return content_changes_.push_back({first_path, first_path, entry->second.kept_path, &original});
  } else {
    for (const std::string& path : original.paths) {
      const std::optional<struct stat> status = find_entry_status(path);
      // A path with an entry of its own may name any other file.
      if (status && S_ISREG(status->st_mode) && !plan_.entries.contains(path) &&
          (status->st_ino == inode || may_have_other_inode))
        return plan_content_change({path, path, path, &original});
    }
  }
  if (original.header.size > 0)
    refuse_rollback(first_path, "was written after it, but something else has moved, removed or replaced it");
}

// A file that has had several inodes has several changes, of which the later ones are made first.
void Rollback::plan_content_change(const ContentChange& change) {
  const OriginalContents& original = *change.original;
  const File file(change.current_path, O_RDONLY);
  const struct stat status = file.read_status();
  const bool has_later_change = status.st_ino != original.header.inode && changed_inodes_.contains(status.st_ino);
  if (!has_later_change) {
    if (static_cast<std::uint64_t>(status.st_size) == original.header.size &&
        original.list_changed_ranges(file).empty())
      return;
    if (!original.has_saved_bytes_from(status.st_size)) {
      refuse_rollback(change.name, format_text("had {} bytes then, but something else has cut it to {}",
                                               original.header.size, status.st_size));
    }
    check_is_unmodified(change.name, status, original.origin);
  }
  changed_inodes_.insert(status.st_ino);
  content_changes_.push_back(change);
}

bool Rollback::is_excluded(const std::string& path) const {
  return matches_any_pattern(path.c_str(), options_.exclusions.c_str());
}

// The job may have replaced a directory by a symbolic link, behind which are other files.
std::optional<struct stat> Rollback::find_entry_status(const std::string& path) const {
  for (std::string parent = get_parent_path(path); parent != "/"; parent = get_parent_path(parent)) {
    if (!plan_.entries.contains(parent)) continue;
    if (const std::optional<struct stat> status = find_status(parent); !status || !S_ISDIR(status->st_mode))
      return std::nullopt;
  }
  return find_status(path);
}

void Rollback::check_is_unmodified(const std::string& path, const struct stat& status, ChangeOrigin origin) const {
  if (origin.is_original_tree && stamps_.is_modified_later(status, origin.generation))
    refuse_rollback(path, "was written after it, but something else has modified it since the job ended");
}

RollbackResult Rollback::apply() const {
  discard_obsolete_intervals();
  RollbackResult result;
  const bool has_changes = !entry_changes_.empty() || !content_changes_.empty();
  // A file that an earlier rollback has brought back may have changed since, although the checkpoint lacks it.
  const bool undoes_rollback = std::ranges::count(intervals_, kRollbackBoundary, &Interval::boundary) > 0;
  const bool is_reversible = (options_.has_later_checkpoint || undoes_rollback) && (!has_changes || record_changes());
  if (has_changes) apply_changes(is_reversible, result);
  if (has_changes && is_reversible) unlink_restored_files();
  if (!is_reversible && !intervals_.empty()) discard_undone_intervals();
  for (const Interval interval : root_.list_entries(kPrunedPrefix)) {
    if (interval.generation >= options_.generation) root_.discard_entry(kPrunedPrefix, interval);
  }
  ::unlink(root_.get_path(kRollbackMarkerName).c_str());
  return result;
}

// The earlier intervals alone may not describe a file that was rebuilt, so all become obsolete at once. The rename
// needs no free space, and fails if no file has changed.
void Rollback::discard_undone_intervals() const {
  options_.check_may_change();
  const std::string marker_path = root_.get_path(kObsoletePrefix, *intervals_.begin());
  if (::rename(root_.get_path(kRollbackMarkerName).c_str(), marker_path.c_str()) == 0) sync_directory(root_.get_path());
  discard_intervals_from(*intervals_.begin());
}

void Rollback::discard_obsolete_intervals() const {
  for (const Interval first : root_.list_entries(kObsoletePrefix)) discard_intervals_from(first);
}

void Rollback::discard_intervals_from(Interval first) const {
  const std::set<Interval> intervals = root_.list_entries(kIntervalPrefix);
  for (auto interval = intervals.rbegin(); interval != intervals.rend() && *interval >= first; ++interval) {
    options_.check_may_change();
    root_.discard_entry(kIntervalPrefix, *interval);
  }
  root_.discard_entry(kObsoletePrefix, first);
}

// The interval follows all that exist, and precedes those of this attempt.
bool Rollback::record_changes() const {
  const Interval interval{options_.generation - 1, kRollbackBoundary};
  if (*intervals_.rbegin() >= interval) return false;
  options_.check_may_change();
  const IntervalWriter writer(root_, interval);
  for (const EntryChange& change : entry_changes_) {
    if (!writer.record_entry(change.path, change.is_occupied ? find_status(change.path) : std::nullopt)) return false;
  }
  for (const ContentChange& change : content_changes_) {
    if (change.current_path.empty() ||
        !writer.record_contents(change.name, change.current_path,
                                change.original->list_changed_ranges(File(change.current_path, O_RDONLY))))
      return false;
  }
  options_.check_may_change();
  writer.commit();
  return true;
}

void Rollback::apply_changes(bool is_reversible, RollbackResult& result) const {
  std::set<std::string> paths;
  std::set<std::string> parents;
  for (const EntryChange& change : entry_changes_) {
    paths.insert(change.path);
    parents.insert(get_parent_path(change.path));
  }
  for (const ContentChange& change : content_changes_) paths.insert(change.name);
  prepare_change();
  if (!is_reversible) write_path_list(root_.get_path(kUndonePrefix, *intervals_.begin()), paths);
  link_moved_files();
  RemovedFiles removed_files(root_, options_.generation);
  std::vector<std::string> returning_paths;
  std::transform(entry_changes_.rbegin(), entry_changes_.rend(), std::back_inserter(returning_paths),
                 [&](const EntryChange& change) { return remove_entry(change, removed_files); });
  removed_files.sync_moved_entries();
  for (const EntryChange& change : entry_changes_) {
    if (change.original->header.mode != 0) create_entry(change.path, *change.original);
  }
  for (const std::string& parent : parents) sync_directory(parent);
  for (const std::string& path : returning_paths) {
    if (!path.empty()) removed_files.drop_entry(path);
  }
  restore_all_contents(removed_files);
  result = {paths.size(), *paths.begin(), removed_files.get_directory()};
}

// Only the changes of one file depend on their order.
void Rollback::restore_all_contents(RemovedFiles& removed_files) const {
  std::vector<std::vector<const ContentChange*>> groups;
  std::map<std::uint64_t, std::size_t> group_indices;  // by inode
  for (const ContentChange& change : content_changes_) {
    const std::optional<struct stat> status = find_status(change.path);
    const auto [entry, is_new] = group_indices.try_emplace(status ? status->st_ino : 0, groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(&change);
  }
  options_.run_tasks(static_cast<int>(groups.size()), [&](int index) {
    for (const ContentChange* change : groups[index]) {
      prepare_change();
      restore_contents(change->path, change->name, *change->original, removed_files, [this] { prepare_change(); });
    }
  });
}

// Without hard links the file itself goes into the root.
void Rollback::link_moved_files() const {
  std::set<std::string> parents;
  for (const auto& [path, link_path] : link_paths_) {
    prepare_change();
    if (::link(path.c_str(), link_path.c_str()) < 0 && errno != EEXIST && ::rename(path.c_str(), link_path.c_str()) < 0)
      throw_file_error("move", path);
    parents.insert(get_parent_path(link_path));
  }
  std::ranges::for_each(parents, sync_directory);
}

const std::string& Rollback::get_link_path(const OriginalEntry& original) const {
  const auto entry = link_paths_.find(original.kept_path);
  return entry != link_paths_.end() ? entry->second : original.kept_path;
}

// The kept intervals of a reversible rollback must not add links to the files that have returned. A later rollback
// finds such a file without a link only if its one name is among this rollback's records.
void Rollback::unlink_restored_files() const {
  std::set<Interval> intervals = RootDirectory(root_.get_path()).list_entries(kIntervalPrefix);
  intervals.erase(intervals.begin(), intervals.lower_bound(*intervals_.begin()));
  for (const EntryChange& change : entry_changes_) {
    if (!S_ISREG(change.original->header.mode)) continue;
    std::vector<std::string> links;
    for (const Interval interval : intervals) {
      std::string path = format_text("{}/{}{:x}", root_.get_path(kIntervalPrefix, interval), kLinkPrefix,
                                     change.original->header.inode);
      if (find_status(path)) links.push_back(std::move(path));
    }
    if (const auto status = find_status(change.path); !status || status->st_nlink != links.size() + 1) continue;
    for (const std::string& path : links) ::unlink(path.c_str());
  }
}

void Rollback::prepare_change() const {
  options_.check_may_change();
  touch_file(root_.get_path(kRollbackMarkerName));
}

// A directory that holds files which are not the job's stays. Returns the new path of a file that is about to return to
// another name, or an empty one.
std::string Rollback::remove_entry(const EntryChange& change, RemovedFiles& removed_files) const {
  const std::optional<struct stat> status = change.is_occupied ? find_status(change.path) : std::nullopt;
  if (!status) return "";
  prepare_change();
  if (S_ISDIR(status->st_mode)) {
    if (::rmdir(change.path.c_str()) < 0 && change.original->header.mode != 0) throw_file_error("remove", change.path);
    return "";
  }
  const auto name = original_paths_.find(status->st_ino);
  const std::optional<struct stat> link_status =
      name != original_paths_.end() ? find_status(get_link_path(plan_.entries.at(name->second))) : std::nullopt;
  const bool is_returning = link_status && link_status->st_ino == status->st_ino;
  const std::string destination = removed_files.move_entry(change.path);
  return is_returning ? destination : "";
}

void Rollback::create_entry(const std::string& path, const OriginalEntry& original) const {
  prepare_change();
  create_directories(get_parent_path(path));
  const mode_t mode = original.header.mode;
  int result = 0;
  if (S_ISDIR(mode)) {
    result = ::mkdir(path.c_str(), (mode & ALLPERMS) | S_IRWXU);
    if (result == 0) ::chmod(path.c_str(), (mode & ALLPERMS) | S_IRWXU);
  } else if (S_ISLNK(mode)) {
    result = ::symlink(original.link_target.c_str(), path.c_str());
  } else if (!original.kept_path.empty()) {
    const char* link_path = get_link_path(original).c_str();
    result = ::link(link_path, path.c_str());
    if (result < 0 && errno != EEXIST && errno != ENOSPC && errno != EDQUOT) result = ::rename(link_path, path.c_str());
  } else if (S_ISREG(mode)) {
    ::fchmod(File(path, O_WRONLY | O_CREAT | O_EXCL).get_descriptor(), mode & ALLPERMS);
  }
  if (result < 0) throw_file_error("restore", path);
}

}  // namespace libra::file_journal
