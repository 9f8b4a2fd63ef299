#pragma once

#include "file_journal/file_operations.h"
#include "file_journal/record.h"
#include "file_journal/root_directory.h"

namespace libra::file_journal {

// Writes the undo records of the changes that a rollback is about to make, as an interval of their own. The rollback is
// then one more change in the job's history, which a return to a later checkpoint undoes.
class IntervalWriter {
 public:
  IntervalWriter(const RootDirectory& root, Interval interval);

  // Both return false if a file needs a hard link that the file system refuses.
  bool record_entry(const std::string& path, const std::optional<struct stat>& status) const;
  // `current_path` names the file now, and `name` is its path for the user.
  bool record_contents(const std::string& name, const std::string& current_path,
                       const std::vector<ByteRange>& ranges) const;
  // Makes the interval appear, with all its records.
  void commit() const;

 private:
  bool link_file(const std::string& path, std::uint64_t inode) const;
  File create_log(const char* prefix, std::uint64_t key) const;

  std::string final_directory_;
  std::string directory_;
};

}  // namespace libra::file_journal
