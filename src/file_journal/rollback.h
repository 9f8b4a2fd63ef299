// Returns the files of one root to their state at a checkpoint.
//
// Invariants: nothing changes before every file has been checked. Nothing is removed before a copy is durable. The logs
// stay until the files are durable, and then go newest first, so a rollback that is interrupted at any point can be
// repeated, also to an earlier checkpoint.
#pragma once

#include <functional>

#include "file_journal/activity_stamps.h"
#include "file_journal/history.h"
#include "file_journal/removed_files.h"
#include "file_journal/undo_plan.h"

namespace libra::file_journal {

struct RollbackOptions {
  JobLocation job;
  History history;               // of the checkpoint
  std::uint32_t generation = 0;  // of the attempt that continues from it
  bool has_checkpoints = false;  // see NodeState; the root may know that too
  std::string exclusions;        // for matches_any_pattern
  // Whether a job may still return to a checkpoint that this one gives up. The rollback then keeps the logs, and adds
  // those of its own changes.
  bool has_later_checkpoint = false;
  // Runs before each change, and throws if this node may no longer make one.
  std::function<void()> check_may_change = [] {};
  // Calls `task` for each index below `task_count`. Calls that overlap share the file system's commits and round trips.
  std::function<void(int task_count, const std::function<void(int index)>& task)> run_tasks = [](int task_count,
                                                                                                 const auto& task) {
    for (int index = 0; index < task_count; ++index) task(index);
  };
};

struct RollbackResult {
  std::size_t changed_count = 0;
  std::string first_changed_path;
  std::string removed_directory;  // empty if nothing was removed
};

class Rollback {
 public:
  // Reads the logs and checks the files. Throws an Error that names a file that cannot be rolled back.
  Rollback(RootDirectory root, RollbackOptions options);
  Rollback(const Rollback&) = delete;
  Rollback& operator=(const Rollback&) = delete;

  RollbackResult apply() const;

 private:
  struct EntryChange {
    std::string path;
    const OriginalEntry* original;
    bool is_occupied;
  };

  struct ContentChange {
    std::string path;          // once the entries are restored
    std::string name;          // for the user, if `path` is a link in the root
    std::string current_path;  // empty if the file is rebuilt from its saved bytes
    const OriginalContents* original;
  };

  std::set<Interval> select_intervals() const;
  void check_history_is_reachable() const;
  void locate_moved_files();
  void plan_entry(const std::string& path, const OriginalEntry& original);
  void plan_contents(std::uint64_t inode, const OriginalContents& original);
  void plan_contents_in_place(std::uint64_t inode, const OriginalContents& original);
  void plan_content_change(const ContentChange& change);
  bool is_excluded(const std::string& path) const;
  std::optional<struct stat> find_entry_status(const std::string& path) const;
  void check_is_unmodified(const std::string& path, const struct stat& status, ChangeOrigin origin) const;
  void discard_undone_intervals() const;
  void discard_obsolete_intervals() const;
  void discard_intervals_from(Interval first) const;
  bool record_changes() const;
  void apply_changes(bool is_reversible, RollbackResult& result) const;
  void link_moved_files() const;
  void restore_all_contents(RemovedFiles& removed_files) const;
  const std::string& get_link_path(const OriginalEntry& original) const;
  void unlink_restored_files() const;
  void prepare_change() const;
  std::string remove_entry(const EntryChange& change, RemovedFiles& removed_files) const;
  void create_entry(const std::string& path, const OriginalEntry& original) const;

  RootDirectory root_;
  RollbackOptions options_;
  ActivityStamps stamps_;
  std::set<Interval> intervals_;
  UndoPlan plan_;
  std::multimap<std::uint64_t, std::string> original_paths_;  // by inode, of the plan's entries that were files
  std::map<std::string, std::string> link_paths_;             // by the present path of a renamed file
  std::vector<EntryChange> entry_changes_;                    // parents first
  std::vector<ContentChange> content_changes_;                // newest first
  std::set<std::uint64_t> changed_inodes_;                    // of their files now
  // Those that an earlier rollback has changed. Without hard links, it has given them new files.
  std::set<std::string> restored_paths_;
};

}  // namespace libra::file_journal
