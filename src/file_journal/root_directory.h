// The agent's view of the journal's root directories. record.h has the names that the ranks create; these are the rest.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "file_journal/interval.h"

namespace libra::file_journal {

// Each is followed by a generation and a boundary.
inline constexpr char kTrashPrefix[] = "trash-";        // a directory that is being deleted
inline constexpr char kObsoletePrefix[] = "obsolete-";  // this interval and all later ones are undone
inline constexpr char kUndonePrefix[] = "undone-";      // lists the paths that a rollback of this interval has changed
inline constexpr char kPrunedPrefix[] = "pruned-";      // lists paths of this interval, the last one that was deleted
inline constexpr char kRemovedPrefix[] = "removed-";  // what a rollback has removed; the second number makes it unique
inline constexpr char kCheckedPrefix[] = "checked-";  // see keep_truncated_files
inline constexpr char kOwnerPrefix[] = "owner-";      // a node of this generation prunes the root
// Lists paths that a move has rewritten, which voids their records of earlier generations. The second number is the
// node.
inline constexpr char kReplacedPrefix[] = "replaced-";
inline constexpr char kRollbackMarkerName[] = "rollback";  // exists during a rollback, which touches it
inline constexpr char kConfirmationMarkerName[] = "has-confirmed";

// The job as one host sees it. The paths are canonical.
struct JobLocation {
  std::uint64_t series = 0;
  std::string working_directory;
  std::string checkpoint_directory;
};

// Where the root was when one generation wrote to it.
struct RootIdentity {
  std::uint64_t inode = 0;
  std::uint64_t id = 0;
  std::string working_directory;
  std::string checkpoint_directory;
};

// The names are those that the directory had at the construction.
class RootDirectory {
 public:
  explicit RootDirectory(std::string path);

  const std::string& get_path() const { return path_; }
  std::string get_path(const std::string& name) const { return path_ + '/' + name; }
  std::string get_path(const char* prefix, Interval interval) const;
  bool has_entry(const std::string& name) const { return names_.contains(name); }
  // The number pairs of the entries with `prefix`.
  std::set<Interval> list_entries(const char* prefix) const;
  std::vector<std::string> list_pointed_roots() const;

  // Returns that of the last generation up to `generation`, or nothing if no rank has got so far.
  std::optional<RootIdentity> read_identity(std::uint32_t generation = UINT32_MAX) const;
  // It is equal on all hosts that share this directory, and differs for a copy.
  std::uint64_t read_id() const;

  // Removes an entry atomically. Returns false if another node has done so.
  bool discard_entry(const char* prefix, Interval interval) const;

 private:
  std::string path_;
  std::set<std::string> names_;
};

// Returns the roots of the job's series that this host can reach, with those that hold only pointers.
std::vector<RootDirectory> find_roots(const JobLocation& job);
// Returns the roots that earlier series with the job's working directory and checkpoint directory have left.
std::vector<RootDirectory> find_earlier_roots(const JobLocation& job);

// The lists of kUndonePrefix, kPrunedPrefix and kReplacedPrefix.
void write_path_list(const std::string& path, const std::set<std::string>& paths);
std::set<std::string> read_path_list(const std::string& path);

}  // namespace libra::file_journal
