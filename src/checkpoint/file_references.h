// Finds the descriptors and shared mappings of the regular files below a directory, through /proc.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "storage/retained_files.h"

namespace libra {

struct FileReference {
  static constexpr int kMapping = -1;

  pid_t process_id = 0;  // 0 for this process
  int descriptor = kMapping;
  int open_flags = 0;  // for a mapping, O_RDONLY or O_RDWR
  ino_t inode = 0;
  std::string path;  // relative to the directory
  dev_t device = 0;  // of a descriptor
  bool is_regular_file = true;

  bool is_own_descriptor() const { return process_id == 0 && descriptor != kMapping; }
  bool is_written() const;
  // The descriptor's entry in /proc, which leads to the file whatever its name.
  std::string get_link_path() const;
  // Each returns -1 once the descriptor is closed.
  off_t read_offset() const;
  off_t read_file_size() const;
};

// kProcessGroup adds the children that the rank has started, such as the filter of a popen.
enum class ReferenceScope { kProcess, kProcessGroup };

std::vector<FileReference> list_file_references(const std::string& directory, ReferenceScope scope);

// Those of this process that are open or mapped for writing, wherever they lie, relative to the root directory.
std::vector<FileReference> list_written_references();
// Adds stdout and stderr, unless they are regular files.
void append_standard_streams(std::vector<FileReference>& references);

// NFS gives a file that is deleted while it is open a name of this form.
bool is_deleted_nfs_file(std::string_view path);

storage::FileUses merge_file_references(const std::vector<FileReference>& references);

}  // namespace libra
