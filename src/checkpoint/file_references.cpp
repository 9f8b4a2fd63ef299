#include "checkpoint/file_references.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

// /proc/self shows no descriptors or mappings after the main thread has exited.
std::string get_process_path(pid_t process_id) {
  return process_id == 0 ? "/proc/thread-self" : format_text("/proc/{}", process_id);
}

struct DescriptorInfo {
  long long offset = -1;
  int open_flags = 0;
};

DescriptorInfo read_descriptor_info(pid_t process_id, int descriptor) {
  std::ifstream file(format_text("{}/fdinfo/{}", get_process_path(process_id), descriptor));
  DescriptorInfo info;
  std::string label;
  return file >> label >> info.offset >> label >> std::oct >> info.open_flags ? info : DescriptorInfo();
}

// It selects a file before it examines it, since any other may be on a server that hangs.
void append_descriptors(pid_t process_id, const std::string& prefix, std::vector<FileReference>& references,
                        bool is_writing_required = false) {
  for (const std::string& name : storage::PosixDisk().list_directory(get_process_path(process_id) + "/fd")) {
    FileReference reference{process_id, std::stoi(name)};
    std::error_code code;
    const std::string path = std::filesystem::read_symlink(reference.get_link_path(), code);
    if (!path.starts_with(prefix) || is_deleted_nfs_file(path)) continue;
    reference.open_flags = process_id == 0 ? ::fcntl(reference.descriptor, F_GETFL)
                                           : read_descriptor_info(process_id, reference.descriptor).open_flags;
    struct stat status {};
    if ((is_writing_required && !reference.is_written()) || ::stat(reference.get_link_path().c_str(), &status) < 0 ||
        !S_ISREG(status.st_mode) || status.st_nlink == 0)
      continue;
    reference.device = status.st_dev;
    reference.inode = status.st_ino;
    reference.path = path.substr(prefix.size());
    references.push_back(std::move(reference));
  }
}

void append_mappings(pid_t process_id, const std::string& prefix, std::vector<FileReference>& references) {
  const std::string maps_path = get_process_path(process_id) + "/maps";
  std::ifstream maps(maps_path);
  if (!maps) storage::throw_file_error("open", maps_path);
  for (std::string line; std::getline(maps, line);) {
    char permissions[5] = "";
    std::uintmax_t inode = 0;
    int path_index = 0;
    std::sscanf(line.c_str(), "%*s %4s %*s %*s %" SCNuMAX " %n", permissions, &inode, &path_index);
    if (permissions[3] != 's' || line.compare(path_index, prefix.size(), prefix) != 0 || is_deleted_nfs_file(line))
      continue;
    references.push_back({process_id, FileReference::kMapping, permissions[1] == 'w' ? O_RDWR : O_RDONLY, inode,
                          line.substr(path_index + prefix.size())});
  }
}

std::vector<pid_t> list_other_group_members() {
  std::vector<pid_t> process_ids;
  const pid_t own_id = ::getpid(), group_id = ::getpgrp();
  for (const std::string& name : storage::PosixDisk().list_directory("/proc")) {
    const auto process_id = static_cast<pid_t>(std::strtol(name.c_str(), nullptr, 10));
    if (process_id > 0 && process_id != own_id && ::getpgid(process_id) == group_id) process_ids.push_back(process_id);
  }
  return process_ids;
}

}  // namespace

bool FileReference::is_written() const { return (open_flags & O_ACCMODE) != O_RDONLY; }

std::string FileReference::get_link_path() const {
  return format_text("{}/fd/{}", get_process_path(process_id), descriptor);
}

off_t FileReference::read_offset() const { return read_descriptor_info(process_id, descriptor).offset; }

off_t FileReference::read_file_size() const {
  struct stat status {};
  return ::stat(get_link_path().c_str(), &status) == 0 ? status.st_size : -1;
}

std::vector<FileReference> list_file_references(const std::string& directory, ReferenceScope scope) {
  std::vector<FileReference> references;
  std::error_code code;
  const std::string prefix = std::filesystem::canonical(directory, code) / "";
  if (code) return references;
  const auto append_references = [&](pid_t process_id) {
    append_descriptors(process_id, prefix, references);
    append_mappings(process_id, prefix, references);
  };
  append_references(0);
  if (scope == ReferenceScope::kProcess) return references;
  // Another process may exit meanwhile, or belong to another user.
  for (const pid_t process_id : list_other_group_members())
    storage::capture_failure([&] { append_references(process_id); });
  return references;
}

std::vector<FileReference> list_written_references() {
  std::vector<FileReference> references;
  append_descriptors(0, "/", references, true);
  append_mappings(0, "/", references);
  // Memory files and anonymous shared memory count as deleted.
  std::erase_if(references, [](const FileReference& reference) {
    const std::string& path = reference.path;
    return !reference.is_written() || (!reference.is_own_descriptor() && path.ends_with(" (deleted)")) ||
           path.starts_with("proc/") || path.starts_with("sys/") ||
           (path.starts_with("dev/") && !path.starts_with("dev/shm/"));
  });
  return references;
}

bool is_deleted_nfs_file(std::string_view path) {
  constexpr std::string_view kPrefix = ".nfs";
  constexpr std::size_t kDigitCount = 24;
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.starts_with(kPrefix) && name.size() == kPrefix.size() + kDigitCount &&
         name.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

void append_standard_streams(std::vector<FileReference>& references) {
  for (const auto& [descriptor, path] : {std::pair(STDOUT_FILENO, "dev/stdout"), {STDERR_FILENO, "dev/stderr"}}) {
    struct stat status {};
    if (::fstat(descriptor, &status) == 0 && !S_ISREG(status.st_mode))
      references.push_back({0, descriptor, O_WRONLY, status.st_ino, path, status.st_dev, false});
  }
}

storage::FileUses merge_file_references(const std::vector<FileReference>& references) {
  storage::FileUses uses;
  for (const FileReference& reference : references) {
    storage::FileUse& use = uses[reference.inode];
    if (!use.is_written) use.path = reference.path;
    if (reference.is_written()) use.written_paths.insert(reference.path);
    use.is_written = use.is_written || reference.is_written();
    use.is_mapped = use.is_mapped || reference.descriptor == FileReference::kMapping;
  }
  return uses;
}

}  // namespace libra
