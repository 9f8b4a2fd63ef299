// Decides which files of a rank's directory keep their inode in a restore, because a process has them open or mapped.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "storage/shard_manifest.h"

namespace libra::storage {

// An inode that a descriptor or a shared mapping refers to.
struct FileUse {
  std::string path;  // relative, as it was opened; that name may be gone
  bool is_written = false;
  bool is_mapped = false;
  std::set<std::string> written_paths;  // like `path`, of each reference that writes
};

using FileUses = std::map<ino_t, FileUse>;

struct RetainedFile {
  FileUse use;
  // The regular entry of the manifest whose data the file gets. It is empty if the manifest lacks the file.
  std::string entry_path;
};

// By the one name that each keeps during the restore.
using RetainedFiles = std::map<std::string, RetainedFile>;

// A file that is only read is omitted if it cannot keep its inode. For a written one that is an error.
RetainedFiles select_retained_files(const std::string& directory, const FileEntries& files, const FileUses& uses);

}  // namespace libra::storage
