// Examines the files of a program on the disks of this host.
#pragma once

#include <optional>

#include "storage/output_record.h"

namespace libra::storage {

enum class FileSystemKind { kShared, kDisk, kMemory };

// A file system of unknown type counts as shared.
FileSystemKind classify_file_system(const std::string& path);

// Returns nothing unless `path` is a regular file, a directory or a symbolic link.
// It leaves out the identity of the directory, which the second function returns.
std::optional<HostFile> inspect_host_file(const std::string& path);
FileIdentity read_directory_identity(const std::string& path);

// Returns PREFIX-N with the lowest free N from 1.
std::string find_unused_path(const std::string& prefix);

// Returns nothing unless `path` is a readable regular file of at most 1 MiB, and no program or library.
std::optional<std::uint64_t> compute_input_checksum(const std::string& path);

}  // namespace libra::storage
