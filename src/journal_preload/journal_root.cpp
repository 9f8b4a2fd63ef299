#include "journal_preload/journal_root.h"

#include <ctime>

#include "file_journal/path_filter.h"
#include "journal_preload/attachment.h"
#include "journal_preload/undo_log.h"

namespace libra::file_journal {
namespace {

constexpr std::size_t kCachedRootCount = 8;

JournalRoot cached_roots[kCachedRootCount];
std::size_t selection_count = 0;

bool is_on_device(const char* directory, std::uint64_t device) {
  struct stat status;
  return read_status(AT_FDCWD, directory, status) == 0 && status.st_dev == device;
}

PathBuffer& append_root_name(PathBuffer& path) {
  return path.append_name(kRootPrefix).append_number(get_node_state().series);
}

// The choices are the working directory, the checkpoint directory, and the highest writable directory above the file.
// A file that has none of them on its file system gets a root inside that of the checkpoint directory.
void select_root(const PathBuffer& directory, JournalRoot& root) {
  const NodeState& state = get_node_state();
  root.scope.assign("/");
  for (const char* candidate : {state.working_directory, state.checkpoint_directory}) {
    if (!is_on_device(candidate, root.device) || !is_writable_path(candidate)) continue;
    append_root_name(root.path.assign(candidate));
    return;
  }
  for (std::size_t size = 1; size <= directory.get_size(); ++size) {
    if (size < directory.get_size() && directory.get_text()[size] != '/') continue;
    const char* candidate = root.scope.assign({directory.get_text(), size}).get_text();
    if (!is_on_device(candidate, root.device) || !is_writable_path(candidate)) continue;
    append_root_name(root.path.assign(candidate));
    return;
  }
  append_root_name(root.path.assign(state.checkpoint_directory)).append("-").append_number(root.device);
}

long create_root_directory(const char* path) {
  struct stat status;
  if (const long error = create_private_directory(path)) return error;
  if (const long error = read_status(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW)) return error;
  return is_trusted_root(status, invoke_system_call(SYS_geteuid)) ? 0 : -EACCES;
}

long write_identity(const PathBuffer& root_path) {
  const UndoLog log(root_path.get_text(), kIdentityPrefix, get_node_state().generation);
  RecordHeader header{.kind = RecordKind::kIdentity};
  struct stat status;
  if (log.read_first_record(header)) return 0;
  if (const long error = read_status(AT_FDCWD, root_path.get_text(), status)) return error;
  header.inode = status.st_ino;
  invoke_system_call(SYS_getrandom, &header.offset, sizeof header.offset);
  const std::string_view checkpoint_directory = get_node_state().checkpoint_directory;
  const long error =
      log.append_record(header, get_node_state().working_directory, std::as_bytes(std::span(checkpoint_directory)));
  return error != 0 ? error : log.sync_records();
}

long write_pointer(const char* directory, const PathBuffer& root_path) {
  static PathBuffer path;
  const std::size_t anchor_size = append_root_name(path.assign(directory)).get_size();
  if (path.get_view() == root_path.get_view()) return 0;
  if (const long error = create_root_directory(path.get_text())) return error;
  path.append_name(kPointerPrefix).append_number(hash_path(root_path.get_view()));
  const long error = invoke_system_call(SYS_symlinkat, root_path.get_text(), AT_FDCWD, path.get_text());
  if (error != 0 && error != -EEXIST) return error;
  if (const long sync_error = sync_directory(path.resize(anchor_size).get_text())) return sync_error;
  return sync_directory(directory);
}

long create_marker(const PathBuffer& path) { return RawFile(path.get_text(), O_WRONLY | O_CREAT).get_error(); }

// A rollback looks for roots in the working directory and the checkpoint directory, either of which may be shared.
long create_root(const JournalRoot& root) {
  static PathBuffer path;
  const NodeState& state = get_node_state();
  if (const long error = create_root_directory(root.path.get_text())) return error;
  if (const long error = write_identity(root.path)) return error;
  const long first_error = write_pointer(state.working_directory, root.path);
  if (write_pointer(state.checkpoint_directory, root.path) != 0 && first_error != 0) return first_error;
  append_interval_name(path.assign(root.path.get_view()), kRunningPrefix, {state.generation, state.node_index});
  if (const long error = create_marker(path)) return error;
  return sync_directory(path.assign(root.path.get_view()).remove_name().get_text());
}

long prepare_root(JournalRoot& root, Interval interval) {
  static PathBuffer path;
  if (root.generation != interval.generation) {
    if (const long error = create_root(root)) return error;
    root.generation = interval.generation;
  }
  if (!root.has_checkpoint_marker && get_node_state().has_checkpoints) {
    if (const long error = create_marker(path.assign(root.path.get_view()).append_name(kCheckpointMarkerName)))
      return error;
    root.has_checkpoint_marker = true;
  }
  return 0;
}

long prepare_interval(JournalRoot& root, Interval interval) {
  if (root.interval == interval) return 0;
  append_interval_name(root.interval_directory.assign(root.path.get_view()), kIntervalPrefix, interval);
  if (const long error = create_private_directory(root.interval_directory.get_text())) return error;
  if (const long error = sync_directory(root.path.get_text())) return error;
  root.interval = interval;
  return 0;
}

void forget_directories(JournalRoot& root) {
  root.generation = 0;
  root.interval = {};
  root.has_checkpoint_marker = false;
}

// A process that continues from an image may be on another host, so the cache is valid within one generation.
JournalRoot& find_cached_root(const PathBuffer& directory, std::uint64_t device, Interval interval) {
  for (JournalRoot& root : cached_roots) {
    if (root.generation == interval.generation && root.device == device &&
        is_in_directory(directory.get_text(), root.scope.get_text()))
      return root;
  }
  JournalRoot& root = cached_roots[selection_count++ % kCachedRootCount];
  root.device = device;
  forget_directories(root);
  select_root(directory, root);
  return root;
}

// On an overlay file system only directories have the device of the mount. The directory of a file may be gone.
JournalRoot& locate_root(const PathBuffer& path, Interval interval) {
  static PathBuffer directory;
  struct stat status {};
  directory.assign(path.get_view());
  while (read_status(AT_FDCWD, directory.remove_name().get_text(), status) != 0 && directory.get_size() > 1) {
  }
  JournalRoot& root = find_cached_root(directory, status.st_dev, interval);
  // If something has deleted the records, the job's output goes on.
  const PathBuffer& deepest_path = root.interval == interval ? root.interval_directory : root.path;
  if (read_status(AT_FDCWD, deepest_path.get_text(), status) != 0) forget_directories(root);
  return root;
}

}  // namespace

long find_root(const Recording& recording, const PathBuffer& path, const JournalRoot*& root) {
  JournalRoot& found_root = locate_root(path, recording.get_interval());
  root = &found_root;
  return prepare_root(found_root, recording.get_interval());
}

long open_root(const Recording& recording, const PathBuffer& path, const JournalRoot*& root) {
  JournalRoot& found_root = locate_root(path, recording.get_interval());
  root = &found_root;
  const long error = prepare_root(found_root, recording.get_interval());
  return error != 0 ? error : prepare_interval(found_root, recording.get_interval());
}

long link_into_root(const JournalRoot& root, const char* path, std::uint64_t inode, int flags) {
  static PathBuffer link_path;
  link_path.assign(root.interval_directory.get_view()).append_name(kLinkPrefix).append_number(inode);
  const long error = invoke_system_call(SYS_linkat, AT_FDCWD, path, AT_FDCWD, link_path.get_text(), flags);
  return error == -EEXIST ? 0 : error;
}

void update_open_roots(const Recording& recording) {
  for (JournalRoot& root : cached_roots) {
    if (root.generation == recording.get_interval().generation) prepare_root(root, recording.get_interval());
  }
}

PathBuffer& append_interval_name(PathBuffer& path, const char* prefix, Interval interval) {
  return path.append_name(prefix).append_number(interval.generation).append("-").append_number(interval.boundary);
}

}  // namespace libra::file_journal
