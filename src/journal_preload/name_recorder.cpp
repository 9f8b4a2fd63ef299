#include "journal_preload/name_recorder.h"

#include <dirent.h>

#include <cstdio>

#include "journal_preload/attachment.h"
#include "journal_preload/content_recorder.h"
#include "journal_preload/record_cache.h"
#include "journal_preload/undo_log.h"

namespace libra::file_journal {
namespace {

constexpr int kMaxLinkDepth = 40;

PathBuffer source_path;
PathBuffer destination_path;

// Other errors also fail the program's call.
long filter_resource_error(long error) { return error == -EMFILE || error == -ENFILE || error == -ENOMEM ? error : 0; }

long read_entry_status(const PathBuffer& path, struct stat& status) {
  return read_status(AT_FDCWD, path.get_text(), status, AT_SYMLINK_NOFOLLOW);
}

bool can_change_entry(const PathBuffer& path) {
  static PathBuffer parent;
  return is_writable_path(parent.assign(path.get_view()).remove_name().get_text());
}

long append_kept_file(const Recording& recording, const PathBuffer& path, const struct stat& status) {
  const JournalRoot* root = nullptr;
  if (const long error = open_root(recording, path, root)) return error;
  RecordHeader header;
  if (UndoLog(root->interval_directory.get_text(), kFileLogPrefix, status.st_ino).read_first_record(header) &&
      header.kind == RecordKind::kCreation)
    return 0;
  // ENOENT means that another process has kept the file, and removed it.
  const long error = link_into_root(*root, path.get_text(), status.st_ino, 0);
  if (error == 0 || error == -ENOENT) return sync_directory(root->interval_directory.get_text());
  const RawFile file(path.get_text(), O_PATH | O_NOFOLLOW);
  if (file.get_error() != 0) return filter_resource_error(file.get_error());
  return record_range(recording, {file.get(), status, path}, 0, kEndOfFile);
}

// Call it before `path` loses its file to no other journaled name. A program can see the link, and gzip refuses such a
// file, so one that is only renamed gets none.
long keep_file(const Recording& recording, const PathBuffer& path) {
  struct stat status;
  if (read_entry_status(path, status) != 0 || !S_ISREG(status.st_mode) || !is_journaled_path(path.get_text())) return 0;
  return recording.report_error(append_kept_file(recording, path, status), path.get_text());
}

long record_move(const Recording& recording, const PathBuffer& source, const PathBuffer& destination,
                 std::uint64_t inode) {
  const JournalRoot* root = nullptr;
  const JournalRoot* destination_root = nullptr;
  if (!is_journaled_path(source.get_text())) return 0;
  if (!is_journaled_path(destination.get_text()) || find_root(recording, destination, destination_root) != 0 ||
      open_root(recording, source, root) != 0 || root != destination_root)
    return keep_file(recording, source);
  UndoLog(root->interval_directory.get_text(), kMoveLogPrefix, inode)
      .append_record({.kind = RecordKind::kMove}, destination.get_view());
  return 0;
}

long append_path_record(const Recording& recording, const PathBuffer& path, bool was_missing) {
  static PathBuffer target;
  const JournalRoot* root = nullptr;
  if (const long error = open_root(recording, path, root)) return error;
  const UndoLog log(root->interval_directory.get_text(), kPathLogPrefix, hash_path(path.get_view()));
  RecordHeader header{.kind = RecordKind::kPath};
  if (log.read_first_record(header, path.get_view())) return log.sync_records();
  header = {.kind = RecordKind::kPath};
  target.resize(0);
  if (struct stat status; !was_missing && read_entry_status(path, status) == 0) {
    header = describe_file(RecordKind::kPath, status);
    if (S_ISLNK(status.st_mode)) {
      target.assign_link_target(AT_FDCWD, path.get_text());
    } else if (!S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode)) {
      link_into_root(*root, path.get_text(), status.st_ino, 0);
    }
  }
  const long error = log.append_record(header, path.get_view(), std::as_bytes(std::span(target.get_view())));
  return error != 0 ? error : log.sync_records();
}

long record_path(const Recording& recording, const PathBuffer& path, AccessKind kind, bool was_missing = false) {
  const std::uint64_t key = mix_key(hash_path(path.get_view()), get_interval_key(recording.get_interval()));
  list_access(kind, path.get_view());
  if (is_recorded(key) || !is_journaled_path(path.get_text())) return 0;
  const long error = append_path_record(recording, path, was_missing);
  if (error == 0) mark_recorded(key);
  return recording.report_error(error, path.get_text());
}

AccessKind select_access_kind(const struct stat& status) {
  return S_ISREG(status.st_mode) ? AccessKind::kWrittenFile : AccessKind::kChangedName;
}

long record_tree(const Recording& recording, PathBuffer& source, PathBuffer& destination, bool is_destination_missing);

// One entry is read at a time, and the directory is closed meanwhile, so the depth costs no descriptors.
long record_children(const Recording& recording, PathBuffer& source, PathBuffer& destination,
                     bool are_children_missing) {
  static dirent64 entry;
  const std::size_t source_size = source.get_size();
  const std::size_t destination_size = destination.get_size();
  for (off_t position = 0;;) {
    if (const RawFile directory(source.get_text(), O_RDONLY | O_DIRECTORY); directory.get_error() != 0) {
      return filter_resource_error(directory.get_error());
    } else if (invoke_system_call(SYS_lseek, directory.get(), position, SEEK_SET) < 0 ||
               invoke_system_call(SYS_getdents64, directory.get(), &entry, sizeof entry) <= 0) {
      return 0;
    }
    position = entry.d_off;
    const std::string_view name = entry.d_name;
    if (name == "." || name == ".." || name.starts_with(kRootPrefix)) continue;
    if (const long error =
            record_tree(recording, source.append_name(name), destination.append_name(name), are_children_missing))
      return error;
    source.resize(source_size);
    destination.resize(destination_size);
  }
}

long record_tree(const Recording& recording, PathBuffer& source, PathBuffer& destination, bool is_destination_missing) {
  struct stat status;
  if (read_entry_status(source, status) != 0) return 0;
  if (const long error = record_path(recording, source, AccessKind::kChangedName)) return error;
  if (const long error = record_path(recording, destination, select_access_kind(status), is_destination_missing))
    return error;
  if (S_ISREG(status.st_mode)) return record_move(recording, source, destination, status.st_ino);
  if (!S_ISDIR(status.st_mode)) return 0;
  // What lies behind a symbolic link is not below the destination.
  const bool has_children =
      !is_destination_missing && read_entry_status(destination, status) == 0 && S_ISDIR(status.st_mode);
  return record_children(recording, source, destination, !has_children);
}

long resolve_final_links(PathBuffer& path) {
  static PathBuffer target;
  static PathBuffer joined_path;
  for (int depth = 0; target.assign_link_target(AT_FDCWD, path.get_text()) == 0; ++depth) {
    if (depth == kMaxLinkDepth) return -ELOOP;
    if (target.get_view().starts_with('/')) {
      joined_path.assign(target.get_view());
    } else {
      joined_path.assign(path.get_view()).remove_name().append_name(target.get_view());
    }
    if (const long error = path.assign_entry_path(AT_FDCWD, joined_path.get_text())) return error;
  }
  return 0;
}

long resolve_argument(PathArgument argument, PathBuffer& path, bool follows_links = false) {
  if (const long error = path.assign_entry_path(argument.directory, argument.path)) return error;
  return follows_links ? resolve_final_links(path) : 0;
}

bool is_same_device(const PathBuffer& source, const PathBuffer& destination) {
  static PathBuffer parent;
  struct stat first, second;
  return read_status(AT_FDCWD, parent.assign(source.get_view()).remove_name().get_text(), first) == 0 &&
         read_status(AT_FDCWD, parent.assign(destination.get_view()).remove_name().get_text(), second) == 0 &&
         first.st_dev == second.st_dev;
}

}  // namespace

// If the entry exists by now, its creator has recorded it.
long record_new_name(const Recording& recording, PathArgument argument, bool follows_links) {
  struct stat status;
  if (const long error = resolve_argument(argument, destination_path, follows_links))
    return filter_resource_error(error);
  if (read_entry_status(destination_path, status) != -ENOENT || !can_change_entry(destination_path)) return 0;
  return record_path(recording, destination_path, AccessKind::kChangedName, true);
}

long record_generated_name(const Recording& recording, const char* path) {
  if (const long error = resolve_argument({AT_FDCWD, path}, destination_path)) return filter_resource_error(error);
  return record_path(recording, destination_path, AccessKind::kChangedName, true);
}

long record_removal(const Recording& recording, PathArgument argument) {
  struct stat status;
  if (const long error = resolve_argument(argument, source_path)) return filter_resource_error(error);
  if (read_entry_status(source_path, status) != 0 || !can_change_entry(source_path)) return 0;
  if (const long error = record_path(recording, source_path, AccessKind::kChangedName)) return error;
  return keep_file(recording, source_path);
}

long record_rename(const Recording& recording, PathArgument source, PathArgument destination, unsigned flags) {
  if (const long error = resolve_argument(source, source_path)) return filter_resource_error(error);
  if (const long error = resolve_argument(destination, destination_path)) return filter_resource_error(error);
  if (!can_change_entry(source_path) || !can_change_entry(destination_path) ||
      !is_same_device(source_path, destination_path))
    return 0;
  struct stat status;
  if (read_entry_status(source_path, status) != 0) return 0;
  if (const long error = record_tree(recording, source_path, destination_path, false)) return error;
  if ((flags & RENAME_EXCHANGE) != 0) return record_tree(recording, destination_path, source_path, false);
  const bool replaces_file = (flags & RENAME_NOREPLACE) == 0 && !S_ISDIR(status.st_mode) &&
                             source_path.get_view() != destination_path.get_view();
  return replaces_file ? keep_file(recording, destination_path) : 0;
}

// The record of the source tells a rollback that the file is older than its new name.
long record_link(const Recording& recording, PathArgument source, PathArgument destination, int flags) {
  struct stat status;
  if (const long error = resolve_argument(destination, destination_path)) return filter_resource_error(error);
  if (read_entry_status(destination_path, status) != -ENOENT || !can_change_entry(destination_path)) return 0;
  if (resolve_argument(source, source_path, (flags & AT_SYMLINK_FOLLOW) != 0) == 0 &&
      read_entry_status(source_path, status) == 0) {
    if (!is_same_device(source_path, destination_path)) return 0;
    if (const long error = record_path(recording, source_path, AccessKind::kChangedName)) return error;
  }
  return record_path(recording, destination_path, AccessKind::kWrittenFile, true);
}

}  // namespace libra::file_journal
