// What the paths and files were before a sequence of intervals, as the first record of each says.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "file_journal/file_operations.h"
#include "file_journal/record.h"
#include "file_journal/root_directory.h"

namespace libra::file_journal {

// What the last attempt that changed something tells about it.
struct ChangeOrigin {
  std::uint32_t generation = 0;
  // False if the directory tree has been copied since, which changes inode numbers and times.
  bool is_original_tree = true;
};

struct OriginalEntry {
  RecordHeader header;      // a mode of 0 if the path named nothing
  std::string link_target;  // of a symbolic link
  Interval first_interval;
  std::string kept_path;  // the hard link to a file that was removed
  ChangeOrigin origin;
  bool is_from_move = false;  // it has no record, but a move has put it into a directory that the job has created
};

struct SavedBytes {
  std::uint64_t end = 0;
  std::shared_ptr<const std::string> log_path;  // null for zeros
  std::uint64_t log_offset = 0;
};

struct OriginalContents {
  RecordHeader header;  // of the first record, with the size to restore
  std::string first_path;
  std::set<std::string> paths;
  std::map<std::uint64_t, SavedBytes> saved_bytes;  // by offset; they do not overlap
  bool is_truncated = false;                        // in the first interval
  Interval first_interval;
  std::string kept_path;  // the hard link to a file whose name is unknown
  ChangeOrigin origin;

  // Whether the bytes from `offset` to the original size are all saved.
  bool has_saved_bytes_from(std::uint64_t offset) const;
  // Gives `file` the saved bytes and the original size.
  void restore(
      const File& file, const std::function<void()>& before_change = [] {}) const;
  // Returns the ranges of `file` that restore() would change or cut off.
  std::vector<ByteRange> list_changed_ranges(const File& file) const;
};

struct UndoPlan {
  std::map<std::string, OriginalEntry> entries;        // by path
  std::map<std::uint64_t, OriginalContents> contents;  // by inode; without the files that the job has created

  std::map<std::uint64_t, std::vector<std::string>> moves;  // by inode, the paths that a file has got, in order

  std::set<std::string> list_paths() const;
};

// `intervals` exist in `root`. If the working directory has been moved or copied with the root, the paths follow it.
UndoPlan read_undo_plan(const RootDirectory& root, const std::set<Interval>& intervals, const JobLocation& job);

}  // namespace libra::file_journal
