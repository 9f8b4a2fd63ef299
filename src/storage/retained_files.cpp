#include "storage/retained_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

class RetainedFileSelector {
 public:
  RetainedFileSelector(const std::string& directory, const FileEntries& files, const FileUses& uses)
      : directory_(directory), files_(files), uses_(uses) {}

  // Written files come first, since only one inode can get the data of an entry.
  RetainedFiles select_files() {
    collect_names("");
    for (const bool is_written : {true, false}) {
      for (const auto& [inode, names] : names_) {
        if (uses_.at(inode).is_written == is_written) add_file(uses_.at(inode), names);
      }
    }
    return result_;
  }

 private:
  struct Names {
    std::set<std::string> paths;
    nlink_t link_count = 0;
  };

  // `prefix` is the relative path of a subdirectory with a final slash, or empty.
  void collect_names(const std::string& prefix) {
    for (const std::string& name : PosixDisk().list_directory(join_path(directory_, prefix))) {
      const std::string path = prefix + name;
      struct stat status {};
      if (::lstat(join_path(directory_, path).c_str(), &status) < 0) continue;
      if (S_ISDIR(status.st_mode) && ::access(join_path(directory_, path).c_str(), R_OK | X_OK) == 0)
        collect_names(path + '/');
      if (!S_ISREG(status.st_mode) || !uses_.contains(status.st_ino)) continue;
      names_[status.st_ino].paths.insert(path);
      names_[status.st_ino].link_count = status.st_nlink;
    }
  }

  void add_file(const FileUse& use, const Names& names) {
    const std::string& path = names.paths.contains(use.path) ? use.path : *names.paths.begin();
    const std::string entry_path = find_entry_path(path);
    const char* conflict = names.link_count > names.paths.size() ? "it has a hard link outside the rank's directory"
                                                                 : find_conflict(path, entry_path);
    if (conflict == nullptr && is_ambiguous(use, names, entry_path))
      conflict = "its hard links are not one file in the checkpoint";
    if (conflict != nullptr && use.is_written) {
      throw_error(ErrorClass::kIo, "cannot restore {} while it is open for writing: {}; close it before the restore",
                  join_path(directory_, path), conflict);
    }
    if (conflict != nullptr || (entry_path.empty() && !use.is_written)) return;
    result_[path] = {use, entry_path};
    if (!entry_path.empty()) assigned_entry_paths_.insert(entry_path);
  }

  // Whether a writer may mean another entry than `entry_path`. If its own name is gone, it may mean any of `names`.
  bool is_ambiguous(const FileUse& use, const Names& names, const std::string& entry_path) const {
    const auto has_other_entry = [&](const std::string& path) { return find_entry_path(path) != entry_path; };
    return std::ranges::any_of(use.written_paths, [&](const std::string& path) {
      return names.paths.contains(path) ? has_other_entry(path) : std::ranges::any_of(names.paths, has_other_entry);
    });
  }

  std::string find_entry_path(const std::string& path) const {
    const auto entry = files_.find(path);
    if (entry == files_.end()) return {};
    return entry->second.type == FileType::kHardLink ? entry->second.link_target : path;
  }

  const char* find_conflict(const std::string& path, const std::string& entry_path) const {
    if (assigned_entry_paths_.contains(entry_path)) return "in the checkpoint it is a hard link to another open file";
    if (!entry_path.empty() && files_.at(entry_path).type != FileType::kRegular)
      return "in the checkpoint it is not a regular file";
    for (std::size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
      const auto parent = files_.find(path.substr(0, end));
      if (parent != files_.end() && parent->second.type != FileType::kDirectory)
        return "in the checkpoint one of its parents is not a directory";
    }
    return nullptr;
  }

  const std::string& directory_;
  const FileEntries& files_;
  const FileUses& uses_;
  std::map<ino_t, Names> names_;
  std::set<std::string> assigned_entry_paths_;
  RetainedFiles result_;
};

}  // namespace

RetainedFiles select_retained_files(const std::string& directory, const FileEntries& files, const FileUses& uses) {
  if (uses.empty()) return {};
  return RetainedFileSelector(directory, files, uses).select_files();
}

}  // namespace libra::storage
