#include "storage/moved_files.h"

#include <algorithm>
#include <filesystem>

#include "storage/host_files.h"

namespace libra::storage {
namespace {

constexpr std::string_view kListPrefix = "moved-files-";

struct MovedFileList {
  Generation generation = 0;
  std::map<std::string, FileIdentity> files;
  std::map<std::string, std::string> displaced_paths;  // as in MoveChanges

  LIBRA_FIELDS(generation, files, displaced_paths)
};

bool is_continued(Generation generation, const NodeOptions& options, const std::optional<CommitRecord>& checkpoint) {
  if (options.continued_generations.contains(generation)) return true;
  const auto has_generation = [&](const auto& ancestor) { return get_generation(ancestor.first) == generation; };
  return checkpoint && (get_generation(checkpoint->version) == generation ||
                        std::ranges::any_of(checkpoint->ancestors, has_generation));
}

std::optional<MovedFileList> read_list(Disk& disk, const std::string& path) {
  std::optional<MovedFileList> list;
  capture_failure([&] {
    const std::unique_ptr<ReadableFile> file = disk.open_file(path);
    Bytes bytes(file->get_byte_count());
    file->read_bytes(0, bytes);
    list = decode<MovedFileList>(bytes);
  });
  return list;
}

// Hosts may share the directory of the lists, so only the identity shows whose a file is. A directory is listed if the
// move has created it, and precedes its entries.
void set_aside_files(Disk& disk, const MovedFileList& list, std::vector<std::string>& messages) {
  for (const auto& [path, identity] : list.files) {
    const std::optional<HostFile> file = inspect_host_file(path);
    if (!file || file->identity != identity) continue;
    const std::string kept_path = find_unused_path(path + ".replaced");
    const Outcome failure = capture_failure([&] { disk.rename_file(path, kept_path); });
    if (failure && inspect_host_file(path)) failure->rethrow();
    if (!failure) messages.push_back(format_text("{} is from after the checkpoint, and is now {}", path, kept_path));
  }
}

// The files of a checkpoint from after the move's attempt owe nothing to it.
void return_displaced_entries(Disk& disk, const MovedFileList& list, const std::optional<CommitRecord>& checkpoint,
                              std::set<std::string>& displaced_paths) {
  if (checkpoint && get_generation(checkpoint->version) > list.generation) return;
  for (const auto& [path, identity] : list.files) displaced_paths.insert(path);
  for (const auto& [path, kept_path] : list.displaced_paths) {
    displaced_paths.insert(path);
    if (kept_path.empty() || inspect_host_file(path) || !inspect_host_file(kept_path)) continue;
    disk.rename_file(kept_path, path);
    disk.sync_directory(std::filesystem::path(path).parent_path());
  }
}

}  // namespace

void record_moved_files(Disk& disk, const NodeOptions& options, const AttemptRecord& attempt,
                        const MoveChanges& changes) {
  MovedFileList list{attempt.generation, {}, changes.displaced_paths};
  for (const std::string& path : changes.written_paths) {
    if (const std::optional<HostFile> file = inspect_host_file(path)) list.files[path] = file->identity;
  }
  if (list.files.empty() && list.displaced_paths.empty()) return;
  const std::string directory = join_path(options.get_node_directory(), format_series_name(attempt.series));
  disk.write_file(join_path(directory, format_text("{}{}", kListPrefix, attempt.generation)), encode(list),
                  Durability::kDurable);
  disk.sync_directory(directory);
}

UndoneMoves set_aside_moved_files(Disk& disk, const std::vector<std::string>& node_directories,
                                  const NodeOptions& options, SeriesId series,
                                  const std::optional<CommitRecord>& checkpoint) {
  UndoneMoves result;
  for (const std::string& node_directory : node_directories) {
    const std::string directory = join_path(node_directory, format_series_name(series));
    std::vector<std::string> names;
    capture_failure([&] { names = disk.list_directory(directory); });
    for (const std::string& name : names) {
      const auto list = name.starts_with(kListPrefix) ? read_list(disk, join_path(directory, name)) : std::nullopt;
      if (!list || is_continued(list->generation, options, checkpoint)) continue;
      set_aside_files(disk, *list, result.messages);
      return_displaced_entries(disk, *list, checkpoint, result.displaced_paths);
    }
  }
  return result;
}

}  // namespace libra::storage
