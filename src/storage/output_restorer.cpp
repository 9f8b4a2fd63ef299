#include "storage/output_restorer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "storage/failure.h"
#include "storage/file_sync.h"
#include "storage/host_files.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

struct SavedCopy {
  int rank;
  const OutputRecord* record;
  const HostFile* file;

  bool is_same_file(const HostIdentity& host, const HostFile& other) const {
    return record->host.is_same_host(host) && file->identity == other.identity;
  }
};

bool is_saved_file(const std::string& path, const HostFile& saved_file) {
  const std::optional<HostFile> present_file = inspect_host_file(path);
  return present_file && present_file->identity == saved_file.identity;
}

bool has_saved_file(const OutputRecord& record) {
  return std::ranges::any_of(record.host_files, [](const auto& entry) {
    return entry.second.entry.type == FileType::kRegular && is_saved_file(entry.first, entry.second);
  });
}

// The journal has then rolled the name back, so an entry there is the user's.
bool is_removed_on_own_disk(const std::string& path, const RemovedPath& removed_path, const HostIdentity& writer,
                            const HostIdentity& host) {
  const FileIdentity& identity = removed_path.directory_identity;
  return writer.is_same_host(host) && (identity == FileIdentity() || identity == read_directory_identity(path));
}

std::string read_working_directory() {
  std::error_code code;
  return std::filesystem::current_path(code);
}

void set_modification_time(const std::string& path, const FileTime& time) {
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {time.seconds, time.nanoseconds}}};
  ::utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
}

bool has_same_contents(const std::string& first_path, const std::string& second_path) {
  const std::optional<HostFile> first = inspect_host_file(first_path), second = inspect_host_file(second_path);
  if (!first || !second || first->entry.type != second->entry.type ||
      first->entry.byte_count != second->entry.byte_count)
    return false;
  if (first->entry.type != FileType::kRegular) return first->entry.link_target == second->entry.link_target;
  const auto first_file = PosixDisk().open_file(first_path), second_file = PosixDisk().open_file(second_path);
  Bytes first_bytes, second_bytes;
  for (std::uint64_t offset = 0; offset < first->entry.byte_count && first_bytes == second_bytes; offset += kMiB) {
    first_bytes.resize(std::min<std::uint64_t>(kMiB, first->entry.byte_count - offset));
    second_bytes.resize(first_bytes.size());
    first_file->read_bytes(offset, first_bytes);
    second_file->read_bytes(offset, second_bytes);
  }
  return first_bytes == second_bytes;
}

void create_entry(const std::string& path, const FileEntry& entry, const SectionReader& reader) {
  if (entry.type == FileType::kSymbolicLink) {
    if (::symlink(entry.link_target.c_str(), path.c_str()) != 0) throw_file_error("create", path);
  } else {
    const auto file = PosixDisk().create_file(path);
    reader(entry.byte_count, [&](ByteView part) { file->append_bytes(part); });
    file->close(Durability::kDurable);
    ::chmod(path.c_str(), entry.permissions);
  }
  if (entry.modification_time) set_modification_time(path, *entry.modification_time);
}

// Returns whether the contents at `path` have changed.
bool write_entry(const std::string& path, const FileEntry& entry, const SectionReader& reader, MoveChanges& changes,
                 std::vector<std::string>& messages) {
  const bool is_directory = entry.type == FileType::kDirectory;
  const std::filesystem::path directory = is_directory ? path : std::filesystem::path(path).parent_path().string();
  std::error_code code;
  const bool is_new_directory = std::filesystem::create_directories(directory, code);
  errno = code.value();
  if (code) throw_file_error("create", directory);
  if (is_directory) return is_new_directory && ::chmod(path.c_str(), entry.permissions | S_IRWXU) == 0;
  const std::string temporary_path = directory / ".libra-incoming";
  PosixDisk disk;
  disk.remove_path(temporary_path);
  const Outcome failure = capture_failure([&] { create_entry(temporary_path, entry, reader); });
  if (failure || has_same_contents(temporary_path, path)) {
    disk.remove_path(temporary_path);
    if (failure) throw_error(failure->error_class, "cannot restore {}: {}", path, failure->text);
    return false;
  }
  if (inspect_host_file(path)) {
    const std::string kept_path = find_unused_path(path + ".replaced");
    disk.rename_file(path, kept_path);
    changes.displaced_paths.try_emplace(path);
    changes.add_kept_tree(kept_path);
    messages.push_back(
        format_text("warning: {} differs from the file in the checkpoint, and is now {}", path, kept_path));
  }
  disk.rename_file(temporary_path, path);
  return true;
}

// A file of another size has the patch from an earlier restart, or is excluded from the rollback.
bool apply_patch(const FilePatch& patch) {
  const std::optional<HostFile> status = inspect_host_file(patch.path);
  if (!status || status->entry.type != FileType::kRegular || status->entry.byte_count != patch.file_size) return false;
  FileDescriptor file(::open(patch.path.c_str(), O_WRONLY | O_CLOEXEC));
  for (const auto& [offset, bytes] : patch.writes) {
    if (!file || ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes))
      throw_file_error("write", patch.path);
  }
  close_written_file(std::move(file), patch.path);
  return true;
}

std::string describe_missing_file(const std::string& path, const SavedCopy& copy) {
  return format_text("rank {} wrote {} on {}, and it is too large for the checkpoint to carry", copy.rank, path,
                     copy.record->host.name);
}

}  // namespace

void OutputRestorer::add_section(int rank, SectionOpener open_section) {
  OutputRecord record = read_output_record(open_section());
  sections_[rank] = {std::move(record), std::move(open_section)};
}

// Of the copies that several ranks have made of one file, the last has the writes of all.
std::map<int, std::map<std::string, std::string>> OutputRestorer::plan_writes(
    std::vector<std::string>& messages) const {
  std::map<std::string, std::vector<SavedCopy>> copies_by_path;
  const HostIdentity host = HostIdentity::read_own();
  for (const auto& [rank, section] : sections_) {
    const bool is_same_host = section.record.host.is_same_host(host);
    const bool is_disk_intact = is_same_host && has_saved_file(section.record);
    for (const auto& [path, file] : section.record.host_files) {
      const bool belongs_to_user = is_same_host && !file.is_open && !is_displaced(path) && !is_saved_file(path, file) &&
                                   read_directory_identity(path) == file.directory_identity &&
                                   (is_disk_intact || inspect_host_file(path));
      if (!file.has_vanished && !belongs_to_user) copies_by_path[path].push_back({rank, &section.record, &file});
    }
  }
  std::map<int, std::map<std::string, std::string>> writes;
  for (auto& [path, copies] : copies_by_path) {
    const std::optional<HostFile> present_file = inspect_host_file(path);
    // The writer's host may be the server of this file system.
    if (present_file && classify_file_system(path) == FileSystemKind::kShared) continue;
    bool is_path_taken = present_file && std::erase_if(copies, [&](const SavedCopy& copy) {
                                           return copy.is_same_file(host, *present_file);
                                         }) > 0;
    std::ranges::sort(copies, std::greater(), [](const SavedCopy& copy) { return copy.record->unix_time_ns; });
    while (!copies.empty()) {
      const SavedCopy copy = copies.front();
      std::erase_if(copies, [&](const SavedCopy& other) { return other.is_same_file(copy.record->host, *copy.file); });
      if (!copy.file->is_carried) {
        if (present_file && present_file->entry.byte_count == copy.file->entry.byte_count) continue;
        if (copy.file->is_open) {
          throw_error(ErrorClass::kIo, "{}; copy its first {} bytes to {}, or resume on that host",
                      describe_missing_file(path, copy), copy.file->entry.byte_count, host.name);
        }
        messages.push_back(format_text("warning: {}, so {} lacks it", describe_missing_file(path, copy), host.name));
      } else if (!std::exchange(is_path_taken, true)) {
        writes[copy.rank][path] = path;
      } else if (copy.file->entry.type != FileType::kDirectory) {
        const std::string other_path = format_text("{}.rank-{}", path, copy.rank);
        writes[copy.rank][path] = other_path;
        messages.push_back(
            format_text("warning: rank {} now shares {} with ranks that had another host; its own is now {}", copy.rank,
                        path, other_path));
      }
    }
  }
  return writes;
}

bool OutputRestorer::is_displaced(const std::string& path) const {
  for (std::filesystem::path prefix = path; !displaced_paths_.empty() && prefix.has_relative_path();
       prefix = prefix.parent_path()) {
    if (displaced_paths_.contains(prefix)) return true;
  }
  return false;
}

// A rollback removes a directory of the job only if it knows all entries.
void MoveChanges::add_kept_tree(const std::string& path) {
  kept_paths.insert(path);
  std::error_code error;
  if (!std::filesystem::is_directory(std::filesystem::symlink_status(path, error))) return;
  for (std::filesystem::recursive_directory_iterator entry(path, error), end; entry != end; entry.increment(error))
    kept_paths.insert(entry->path().string());
}

// The ranks that were on this host before may use the entry too.
bool OutputRestorer::is_stale_entry(const std::string& path, const RemovedPath& removed_path,
                                    const HostIdentity& writer) const {
  if (!inspect_host_file(path) || classify_file_system(path) == FileSystemKind::kShared) return false;
  const HostIdentity host = HostIdentity::read_own();
  return std::ranges::none_of(sections_, [&](const auto& entry) {
    const OutputRecord& record = entry.second.record;
    const auto child = record.host_files.lower_bound(path + '/');
    const bool may_read_entry = !removed_path.was_saved && record.host.is_same_host(host) && !writer.is_same_host(host);
    return may_read_entry || record.host_files.contains(path) || record.inputs.checksums.contains(path) ||
           (child != record.host_files.end() && child->first.starts_with(path + '/'));
  });
}

// A directory precedes its entries, and takes them along.
void OutputRestorer::set_aside_stale_entries(MoveChanges& changes, std::vector<std::string>& messages) const {
  const HostIdentity host = HostIdentity::read_own();
  for (const auto& [rank, section] : sections_) {
    for (const auto& [path, removed_path] : section.record.removed_paths) {
      if (is_removed_on_own_disk(path, removed_path, section.record.host, host)) continue;
      // The rank may have renamed it here, to a name that the move replaces.
      if (removed_path.was_saved && !inspect_host_file(path)) changes.displaced_paths.try_emplace(path);
      if (!is_stale_entry(path, removed_path, section.record.host)) continue;
      const std::string kept_path = find_unused_path(path + ".replaced");
      if (const Outcome failure = capture_failure([&] { PosixDisk().rename_file(path, kept_path); })) {
        if (inspect_host_file(path))
          messages.push_back(format_text("warning: rank {} has removed {} on {}, but the entry on this host stays: {}",
                                         rank, path, section.record.host.name, failure->text));
        continue;
      }
      changes.displaced_paths[path] = removed_path.was_saved ? "" : kept_path;
      changes.add_kept_tree(kept_path);
      PosixDisk().sync_directory(std::filesystem::path(path).parent_path());
      messages.push_back(format_text("warning: rank {} has removed {} on {}, so the entry on this host is now {}", rank,
                                     path, section.record.host.name, kept_path));
    }
  }
}

std::vector<std::string> OutputRestorer::restore_files(MoveChanges* move_changes) const {
  std::vector<std::string> messages;
  MoveChanges restart_changes;
  MoveChanges& changes = move_changes != nullptr ? *move_changes : restart_changes;
  set_aside_stale_entries(changes, messages);
  std::set<std::string> changed_paths;
  for (const auto& [rank, destinations] : plan_writes(messages)) {
    const Section& section = sections_.at(rank);
    const SectionReader reader = section.open();
    read_output_record(reader);
    for (const auto& [path, file] : section.record.host_files) {
      const auto destination = destinations.find(path);
      if (destination == destinations.end()) {
        reader(file.get_stored_size(), [](ByteView) {});
      } else if (write_entry(destination->second, file.entry, reader, changes, messages)) {
        changed_paths.insert(destination->second);
        changes.written_paths.insert(destination->second);
      }
    }
  }
  if (!changed_paths.empty() && move_changes == nullptr) {
    const std::size_t other_count = changed_paths.size() - 1;
    const std::string others = format_text(" and {} other file{}", other_count, other_count == 1 ? "" : "s");
    messages.push_back(format_text("restored {}{} from the checkpoint on {}", *changed_paths.rbegin(),
                                   other_count > 0 ? others : "", HostIdentity::read_own().name));
  }
  for (const auto& [rank, section] : sections_) {
    for (const FilePatch& patch : section.record.patches) {
      if (apply_patch(patch)) changed_paths.insert(patch.path);
    }
  }
  sync_files(changed_paths);
  return messages;
}

std::map<std::string, std::string> OutputRestorer::list_changed_inputs() const {
  const std::string working_directory = read_working_directory();
  std::map<std::string, std::optional<std::uint64_t>> checksums;
  std::map<std::string, std::string> paths;
  for (const auto& [rank, section] : sections_) {
    const std::string& saved_directory = section.record.inputs.working_directory;
    for (const auto& [saved_path, saved_checksum] : section.record.inputs.checksums) {
      const std::string path = saved_path.starts_with(saved_directory + '/')
                                   ? working_directory + saved_path.substr(saved_directory.size())
                                   : saved_path;
      const auto [entry, is_new] = checksums.try_emplace(path);
      if (is_new) entry->second = compute_input_checksum(path);
      if (entry->second && entry->second != saved_checksum) paths[saved_path] = path;
    }
  }
  return paths;
}

std::set<std::string> OutputRestorer::list_open_paths() const {
  std::set<std::string> paths;
  for (const auto& [rank, section] : sections_) {
    for (const auto& [path, file] : section.record.host_files) {
      if (file.is_open) paths.insert(path);
    }
  }
  return paths;
}

bool OutputRestorer::has_written(const std::string& path) const {
  return std::ranges::any_of(sections_, [checksum = compute_path_checksum(path)](const auto& entry) {
    return entry.second.record.inputs.written_path_checksums.contains(checksum);
  });
}

OutputHistory OutputRestorer::get_history(int rank, bool are_inputs_read_again) const {
  OutputHistory history{.inputs = {read_working_directory()}};
  const auto section = sections_.find(rank);
  if (section == sections_.end()) return history;
  if (!are_inputs_read_again) history.inputs = section->second.record.inputs;
  for (const auto& [path, file] : section->second.record.host_files) history.host_paths.insert(path);
  history.removed_paths = section->second.record.removed_paths;
  return history;
}

}  // namespace libra::storage
