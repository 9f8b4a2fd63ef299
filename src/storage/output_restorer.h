// Prepares the files of one host for the ranks that continue from a checkpoint there. It runs after the rollback.
//
// A file that is still the one that was saved stays untouched, since the journal has rolled it back. So does a finished
// file that the user has moved or replaced, which shows in that its directory has survived. Any other gets the
// carried bytes. Nothing is destroyed: a different file at that path is renamed, and so is an entry of
// this host at a name that the rank has removed on another one.
#pragma once

#include "storage/output_tracker.h"

namespace libra::storage {

struct MoveChanges {
  std::set<std::string> written_paths;
  // The paths whose entries were renamed or are gone, each with the new path if a restart must rename it back, or an
  // empty one.
  std::map<std::string, std::string> displaced_paths;
  std::set<std::string> kept_paths;  // the new paths of all those entries, and of the entries below them

  void add_kept_tree(const std::string& path);
};

class OutputRestorer {
 public:
  // Returns a reader at the start of the section. It may be called twice.
  using SectionOpener = std::function<SectionReader()>;

  // These paths and those below them get their saved files, whatever they hold: a move has changed them, not the user.
  void set_displaced_paths(std::set<std::string> paths) { displaced_paths_ = std::move(paths); }

  // Each of these throws Error.
  void add_section(int rank, SectionOpener open_section);
  // Returns lines for stderr. After a move, `move_changes` gets the files that it writes, which need no message, and
  // the entries that it renames.
  std::vector<std::string> restore_files(MoveChanges* move_changes = nullptr) const;

  // The inputs that exist with other contents than the ranks have read: their paths then, and now. An input below the
  // working directory moves with that.
  std::map<std::string, std::string> list_changed_inputs() const;
  // The files on a host's own disk that were open for writing at the save.
  std::set<std::string> list_open_paths() const;
  bool has_written(const std::string& path) const;
  // For the OutputTracker of `rank`.
  OutputHistory get_history(int rank, bool are_inputs_read_again) const;

 private:
  struct Section {
    OutputRecord record;
    SectionOpener open;
  };

  // By rank, the path to write for each saved path. Throws if an open file has stayed behind.
  std::map<int, std::map<std::string, std::string>> plan_writes(std::vector<std::string>& messages) const;
  bool is_displaced(const std::string& path) const;
  bool is_stale_entry(const std::string& path, const RemovedPath& removed_path, const HostIdentity& writer) const;
  void set_aside_stale_entries(MoveChanges& changes, std::vector<std::string>& messages) const;

  std::map<int, Section> sections_;  // by rank
  std::set<std::string> displaced_paths_;
};

}  // namespace libra::storage
