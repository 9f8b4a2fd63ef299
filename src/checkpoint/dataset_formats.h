// Recognizes HDF5 and classic NetCDF files by their contents, so also those of a library that cannot be called.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "base/file_descriptor.h"
#include "checkpoint/file_capture.h"
#include "checkpoint/file_references.h"

namespace libra {

class DatasetFile {
 public:
  // These libraries open a file that they write for reading too. Any other reference has no format.
  static bool has_dataset_access_mode(const FileReference& reference);

  explicit DatasetFile(const FileReference& reference);

  bool is_hdf5() const { return superblock_offset_.has_value(); }
  bool has_known_format() const;
  // Returns nothing for another format. It omits the start of an HDF5 superblock, which opening the file changes.
  std::optional<std::uint64_t> compute_content_checksum() const;
  // HDF5 refuses a file whose superblock of version 3 says that it is open. Returns the write that clears those flags.
  std::optional<PendingFile> create_closed_superblock() const;

 private:
  Bytes read_bytes(std::uint64_t offset, std::size_t max_byte_count) const;
  bool has_signature(std::uint64_t offset, std::string_view signature) const;

  int descriptor_ = -1;
  FileDescriptor cached_file_;  // for a descriptor with O_DIRECT
  struct stat status_ {};
  std::optional<std::uint64_t> superblock_offset_;
};

}  // namespace libra
