#include "storage/output_tracker.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>

#include "storage/failure.h"
#include "storage/host_files.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

// An update of the system is no change of the case.
constexpr std::array<std::string_view, 8> kSystemDirectories{"/dev/", "/etc/", "/lib/", "/proc/",
                                                             "/run/", "/sys/", "/usr/", "/var/lib/"};

// Beyond this, a section omits names that no section has had, so that temporary files do not make it grow for ever.
constexpr std::size_t kMaxRemovedPathCount = 1024;

bool is_case_file(const std::string& path) {
  const auto is_prefix = [&](std::string_view directory) { return path.starts_with(directory); };
  return (std::ranges::none_of(kSystemDirectories, is_prefix) || is_prefix("/dev/shm/")) && !path.ends_with(".pyc") &&
         path.find("/lib/python") == std::string::npos;
}

std::filesystem::file_type read_file_type(const std::string& path) {
  std::error_code code;
  return std::filesystem::symlink_status(path, code).type();
}

bool has_entry(const std::string& path) { return read_file_type(path) != std::filesystem::file_type::not_found; }

Outcome read_file(const std::string& path, MutableByteView bytes) {
  return capture_failure([&] { adopt_file(open_regular_file(path), path, ReadMode::kCached)->read_bytes(0, bytes); });
}

// Open files come first, since a restart cannot continue without them, and then the smaller ones.
std::vector<std::string> list_by_priority(const std::map<std::string, HostFile>& files) {
  std::vector<std::string> paths;
  paths.reserve(files.size());
  for (const auto& [path, file] : files) paths.push_back(path);
  std::ranges::sort(paths, {}, [&](const std::string& path) {
    return std::pair(!files.at(path).is_open, files.at(path).entry.byte_count);
  });
  return paths;
}

void apply_memory_limit(std::map<std::string, HostFile>& files, std::uint64_t max_byte_count) {
  std::uint64_t byte_count = 0;
  for (const std::string& path : list_by_priority(files)) {
    HostFile& file = files.at(path);
    file.is_carried = byte_count + file.entry.byte_count <= max_byte_count;
    byte_count += file.get_stored_size();
  }
}

}  // namespace

void PathUses::apply_exclusions(const std::function<bool(const std::string&)>& is_excluded) {
  for (const std::set<std::string>* paths : {&read_paths, &changed_paths})
    std::ranges::copy_if(*paths, std::inserter(excluded_paths, excluded_paths.end()), is_excluded);
}

OutputSection::OutputSection(OutputRecord record, std::map<std::string, std::string> snapshot_paths)
    : record_(std::move(record)), snapshot_paths_(std::move(snapshot_paths)) {
  if (record_.is_empty()) return;
  byte_count_ = copied_byte_count_ = header_size_ = encode_output_record(record_).size();
  for (const auto& [path, file] : record_.host_files) {
    byte_count_ += file.get_stored_size();
    if (!snapshot_paths_.contains(path)) copied_byte_count_ += file.get_stored_size();
  }
}

std::vector<SnapshotInsertion> OutputSection::list_snapshots(std::uint64_t section_offset) const {
  std::vector<SnapshotInsertion> insertions;
  std::uint64_t offset = section_offset + header_size_;
  for (const auto& [path, file] : record_.host_files) {
    if (snapshot_paths_.contains(path)) {
      insertions.push_back({offset, snapshot_paths_.at(path), file.get_stored_size()});
    } else {
      offset += file.get_stored_size();
    }
  }
  return insertions;
}

void OutputSection::copy_bytes(MutableByteView output) const {
  if (byte_count_ == 0) return;
  OutputRecord record = record_;
  std::size_t offset = header_size_;
  for (auto& [path, file] : record.host_files) {
    if (snapshot_paths_.contains(path)) continue;
    const MutableByteView bytes = output.subspan(offset, file.get_stored_size());
    offset += bytes.size();
    const Outcome failure = bytes.empty() ? std::nullopt : read_file(path, bytes);
    if (!failure) continue;
    const std::optional<HostFile> present_file = inspect_host_file(path);
    if (file.is_open || (present_file && present_file->entry == file.entry)) failure->rethrow();
    file.has_vanished = true;
  }
  std::ranges::copy(encode_output_record(record), output.begin());
}

void OutputTracker::add_uses(const PathUses& uses) {
  if (!uses.is_complete) ::sync();
  open_paths_ = uses.open_paths;
  unsynced_paths_.insert(open_paths_.begin(), open_paths_.end());
  for (const std::string& path : open_paths_) snapshots_.mark_changed(path);
  for (const std::string& path : uses.changed_paths) {
    unsynced_paths_.insert(path);
    snapshots_.mark_changed(path);
    if (uses.excluded_paths.contains(path)) continue;
    history_.inputs.written_path_checksums.insert(compute_path_checksum(path));
    history_.inputs.checksums.erase(path);
    add_changed_path(path);
  }
  follow_renamed_directories(uses.changed_paths);
  for (const std::string& path : uses.read_paths) {
    if (!is_case_file(path) || uses.excluded_paths.contains(path) || history_.inputs.checksums.contains(path) ||
        history_.inputs.written_path_checksums.contains(compute_path_checksum(path)))
      continue;
    if (const std::optional<std::uint64_t> checksum = compute_input_checksum(path))
      history_.inputs.checksums[path] = *checksum;
  }
}

void OutputTracker::add_changed_path(const std::string& path) {
  if (should_carry(path)) {
    history_.host_paths.insert(path);
  } else if (history_.removed_paths.size() < kMaxRemovedPathCount &&
             should_carry(std::filesystem::path(path).parent_path()) && !has_entry(path)) {
    history_.removed_paths.try_emplace(path);
  }
}

// Any rank may have created the name again.
void OutputTracker::update_removed_paths() {
  std::erase_if(history_.removed_paths, [](const auto& entry) { return has_entry(entry.first); });
  std::map<std::string, FileIdentity> identities;  // by directory
  for (auto& [path, removed_path] : history_.removed_paths) {
    const auto [entry, is_new] = identities.try_emplace(std::filesystem::path(path).parent_path());
    if (is_new) entry->second = read_directory_identity(path);
    removed_path.directory_identity = entry->second;
  }
}

bool OutputTracker::should_carry(const std::string& path) const {
  if (!policy_.carries_disk_files && !policy_.carries_memory_files) return false;
  const FileSystemKind kind = classify_file_system(path);
  return kind == FileSystemKind::kDisk ? policy_.carries_disk_files
                                       : kind == FileSystemKind::kMemory && policy_.carries_memory_files;
}

// A rename reports only the two names of the directory, and not which belong together.
void OutputTracker::follow_renamed_directories(const std::set<std::string>& changed_paths) {
  std::vector<std::string> vanished_paths, directories;
  for (const std::string& path : changed_paths) {
    const std::filesystem::file_type type = read_file_type(path);
    if (type == std::filesystem::file_type::directory) directories.push_back(path);
    if (type == std::filesystem::file_type::not_found) vanished_paths.push_back(path);
  }
  std::set<std::string> new_paths;
  for (const std::set<std::string>* known_paths : {&unsynced_paths_, &syncing_paths_, &history_.host_paths}) {
    for (const std::string& vanished_path : vanished_paths) {
      const std::string prefix = vanished_path + '/';
      for (auto path = known_paths->lower_bound(prefix); path != known_paths->end() && path->starts_with(prefix);
           ++path) {
        for (const std::string& directory : directories) {
          if (std::string new_path = directory + path->substr(vanished_path.size()); has_entry(new_path))
            new_paths.insert(std::move(new_path));
        }
      }
    }
  }
  for (const std::string& path : new_paths) {
    unsynced_paths_.insert(path);
    if (should_carry(path)) history_.host_paths.insert(path);
  }
}

std::vector<std::string> OutputTracker::start_sync() {
  syncing_paths_.merge(std::exchange(unsynced_paths_, {}));
  std::set<std::string> paths;
  for (std::filesystem::path path : syncing_paths_) {
    while (path.has_relative_path() && !has_entry(path)) path = path.parent_path();
    paths.insert(path);
  }
  return {paths.begin(), paths.end()};
}

OutputSection OutputTracker::create_section(std::vector<FilePatch> patches, SnapshotMode mode,
                                            std::uint64_t max_copied_byte_count) {
  OutputRecord record{.host = HostIdentity::read_own(),
                      .unix_time_ns = std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1),
                      .patches = std::move(patches),
                      .inputs = history_.inputs};
  for (const std::string& path : std::exchange(history_.host_paths, {})) {
    std::optional<HostFile> file = inspect_host_file(path);
    if (!file) {
      history_.removed_paths[path].was_saved = true;
      continue;
    }
    file->directory_identity = read_directory_identity(path);
    file->is_open = open_paths_.contains(path);
    record.host_files.emplace(path, std::move(*file));
    history_.host_paths.insert(path);
  }
  update_removed_paths();
  record.removed_paths = history_.removed_paths;
  apply_memory_limit(record.host_files, max_copied_byte_count);
  std::map<std::string, std::string> snapshot_paths = update_snapshots(record.host_files, mode);
  return OutputSection(std::move(record), std::move(snapshot_paths));
}

std::map<std::string, std::string> OutputTracker::update_snapshots(std::map<std::string, HostFile>& files,
                                                                   SnapshotMode mode) {
  std::map<std::string, std::string> snapshot_paths;
  if (mode == SnapshotMode::kNone) return snapshot_paths;
  for (const std::string& path : list_by_priority(files)) {
    HostFile& file = files.at(path);
    if (file.is_carried) continue;
    const FileSnapshots::Status status = snapshots_.update_snapshot(path, file);
    file.is_carried = status == FileSnapshots::Status::kCurrent;
    if (file.is_carried) snapshot_paths[path] = snapshots_.get_snapshot_path(file);
    if (status == FileSnapshots::Status::kOwnedByOtherRank && mode == SnapshotMode::kFrozenRanks) files.erase(path);
  }
  snapshots_.finish_updates();
  return snapshot_paths;
}

std::string OutputTracker::take_warning(const OutputRecord& record) {
  for (const auto& [path, file] : record.host_files) {
    if (file.is_carried || !reported_paths_.insert(path).second) continue;
    return format_text(
        "{} is on a disk of {} and does not survive the loss of that host, because a checkpoint carries more than {} "
        "MiB of such files per rank only if one rank writes each, up to {} MiB per node, and while the disk of "
        "--checkpoint-dir has room for them; write large output to a shared file system",
        path, record.host.name, kMaxCopiedByteCount / kMiB, kMaxSnapshotByteCount / kMiB);
  }
  return "";
}

}  // namespace libra::storage
