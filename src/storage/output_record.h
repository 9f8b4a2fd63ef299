// What a checkpoint stores about a rank's files outside its own directory. This *output section* is an encoded
// OutputRecord with its size, then the bytes of its carried files in order. A shard holds it as the region with the
// empty name.
#pragma once

#include <functional>
#include <set>

#include "storage/shard_manifest.h"

namespace libra::storage {

inline const std::string kOutputRegionName;

// Distinguishes a file from its copies, and from an earlier file with the same inode number.
struct FileIdentity {
  std::uint64_t file_system_id = 0;
  std::uint64_t inode = 0;
  FileTime birth_time;

  bool operator==(const FileIdentity& other) const = default;
  LIBRA_FIELDS(file_system_id, inode, birth_time)
};

// A regular file, directory or symbolic link that the rank has made on a disk of its host.
struct HostFile {
  FileEntry entry;  // without holes
  FileIdentity identity;
  FileIdentity directory_identity;
  bool is_open = false;
  bool is_carried = true;     // false if it exceeds the size limit
  bool has_vanished = false;  // while it was copied, so its stored bytes mean nothing

  std::uint64_t get_stored_size() const { return is_carried ? entry.byte_count : 0; }
  LIBRA_FIELDS(entry, identity, directory_identity, is_open, is_carried, has_vanished)
};

// A name on a disk of the host that the rank has removed or renamed. Another host may still have an entry there.
struct RemovedPath {
  FileIdentity directory_identity;  // the default if the directory is gone too
  bool was_saved = false;           // an earlier section had it, so the job has made or changed that entry

  LIBRA_FIELDS(directory_identity, was_saved)
};

// Writes that a save could not make itself: a buffer of a busy thread, or the mark that an HDF5 file is closed.
struct FilePatch {
  std::string path;
  std::uint64_t file_size = 0;                          // before the writes
  std::vector<std::pair<std::uint64_t, Bytes>> writes;  // with their offsets

  LIBRA_FIELDS(path, file_size, writes)
};

// Clones of one virtual machine have equal file identities, so those count only on one host.
struct HostIdentity {
  std::string name;
  std::string boot_id;

  static HostIdentity read_own();
  bool is_same_host(const HostIdentity& other) const { return name == other.name || boot_id == other.boot_id; }
  LIBRA_FIELDS(name, boot_id)
};

// What --resume-or-start compares.
struct InputRecord {
  std::string working_directory;                   // of mpiexec
  std::map<std::string, std::uint64_t> checksums;  // of the small files that the rank read at its start
  std::set<std::uint64_t> written_path_checksums;  // of all paths that it has written since

  LIBRA_FIELDS(working_directory, checksums, written_path_checksums)
};

// All paths are absolute.
struct OutputRecord {
  HostIdentity host;
  std::int64_t unix_time_ns = 0;
  std::map<std::string, HostFile> host_files;
  std::vector<FilePatch> patches;
  InputRecord inputs;
  std::map<std::string, RemovedPath> removed_paths;

  bool is_empty() const {
    return host_files.empty() && patches.empty() && inputs.checksums.empty() && inputs.written_path_checksums.empty() &&
           removed_paths.empty();
  }
  LIBRA_FIELDS(host, unix_time_ns, host_files, patches, inputs, removed_paths)
};

// Passes the next `byte_count` bytes of a section to `consumer`, in parts.
using SectionReader = std::function<void(std::uint64_t byte_count, const std::function<void(ByteView)>& consumer)>;

Bytes encode_output_record(const OutputRecord& record);
// Leaves `reader` at the bytes of the first carried file.
OutputRecord read_output_record(const SectionReader& reader);

std::uint64_t compute_path_checksum(const std::string& path);

}  // namespace libra::storage
