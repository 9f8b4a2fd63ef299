#include "journal_preload/boundary.h"

#include <cstdlib>
#include <cstring>

#include "file_journal/access_ring.h"
#include "image/freeze_hold.h"
#include "journal_preload/descriptor_table.h"
#include "journal_preload/undo_log.h"

namespace libra::file_journal {
namespace {

std::atomic<bool> has_writable_mapping = false;

// `line` is "BEGIN-END PERMISSIONS OFFSET DEVICE INODE PATH".
void record_mapping(const Recording& recording, char* line) {
  static PathBuffer path;
  const std::uint64_t begin = std::strtoull(line, &line, 16);
  const std::uint64_t size = std::strtoull(line + 1, &line, 16) - begin;
  const char* mapped_path = std::strchr(line, '/');
  if (line[2] != 'w' || line[4] != 's' || mapped_path == nullptr) return;
  const std::uint64_t offset = std::strtoull(line + 5, nullptr, 16);
  const RawFile file(path.assign(mapped_path).get_text(), O_PATH);
  struct stat status;
  if (read_status(file.get(), status) != 0 || !S_ISREG(status.st_mode)) return;
  recording.report_error(record_range(recording, {file.get(), status, path}, offset, offset + size), path.get_text());
}

// No call precedes a store into a mapping, so all of it is copied at once.
void record_mappings(const Recording& recording) {
  static char text[4 * PATH_MAX];
  if (!has_writable_mapping) return;
  const RawFile maps("/proc/thread-self/maps", O_RDONLY);
  std::size_t size = 0;
  for (long count; (count = invoke_system_call(SYS_read, maps.get(), text + size, sizeof text - size)) > 0;) {
    char* line = text;
    size += count;
    while (auto* end = static_cast<char*>(std::memchr(line, '\n', text + size - line))) {
      *end = '\0';
      record_mapping(recording, line);
      line = end + 1;
    }
    size -= line - text;
    std::memmove(text, line, size);
  }
}

// Leaves an empty file that is named after the path, so that the records of a file which a restarted program truncates
// can be kept.
void mark_unfinished_file(const JournalRoot& root, Interval next_interval, const PathBuffer& path) {
  static PathBuffer marker;
  append_interval_name(marker.assign(root.path.get_view()), kOpenFilesPrefix, next_interval);
  create_private_directory(marker.get_text());
  marker.append_name(kPathLogPrefix).append_number(hash_path(path.get_view()));
  const RawFile file(marker.get_text(), O_WRONLY | O_CREAT);
}

// A file that the process has never written, such as an input that Fortran has opened for both directions, counts too.
void mark_open_file(const Recording& recording, Interval next_interval, int descriptor) {
  static PathBuffer path;
  const JournalRoot* root = nullptr;
  if (is_writable_mode(read_open_flags(descriptor)) && classify_descriptor(descriptor) &&
      path.assign_descriptor_path(descriptor) == 0 && is_journaled_path(path.get_text()) &&
      find_root(recording, path, root) == 0)
    mark_unfinished_file(*root, next_interval, path);
}

// Without a log in the next interval, no rank has changed the file since its boundary.
long append_extent(const JournalRoot& root, Interval next_interval, const RecordHeader& extent) {
  static PathBuffer path;
  const std::size_t directory_size =
      append_interval_name(path.assign(root.path.get_view()), kIntervalPrefix, next_interval).get_size();
  struct stat status;
  if (read_status(AT_FDCWD, path.append_name(kFileLogPrefix).append_number(extent.inode).get_text(), status) != 0)
    return 0;
  const UndoLog log(path.resize(directory_size).get_text(), kFileLogPrefix, extent.inode);
  const long error = log.append_record(extent, {});
  return error != 0 ? error : log.sync_records();
}

// Another rank may have left the interval earlier, and recorded a size that lacks this rank's later writes. Of a file
// that another process of the rank has written, everything counts.
void close_written_file(const Recording& recording, Interval next_interval, std::string_view text) {
  static PathBuffer path;
  struct stat status;
  const JournalRoot* root = nullptr;
  if (!is_journaled_path(path.assign(text).get_text()) || read_status(AT_FDCWD, path.get_text(), status) != 0 ||
      find_root(recording, path, root) != 0)
    return;
  const FileState* state = find_file_state(recording, status);
  const RecordHeader extent{.kind = RecordKind::kExtent,
                            .inode = status.st_ino,
                            .offset = hash_path(text),
                            .size = state != nullptr ? state->written_end.load() : status.st_size};
  recording.report_error(append_extent(*root, next_interval, extent), path.get_text());
  if (state != nullptr && state->is_growing) mark_unfinished_file(*root, next_interval, path);
}

void close_interval(const Recording& recording) {
  static std::uint64_t access_position = 0;
  const Interval next_interval{recording.get_interval().generation, recording.get_interval().boundary + 1};
  for (int descriptor = 0; descriptor < get_descriptor_limit(); ++descriptor) {
    release_descriptor(descriptor);
    mark_open_file(recording, next_interval, descriptor);
  }
  access_position =
      visit_accesses(get_node_state(), access_position, [&](const AccessHeader& header, std::string_view path) {
        if (header.kind == AccessKind::kWrittenFile &&
            static_cast<int>(header.local_index) == libra_file_journal_1.local_index)
          close_written_file(recording, next_interval, path);
      });
  get_rank_state().boundary = next_interval.boundary;
}

}  // namespace

void declare_checkpoints() {
  static std::atomic<bool> has_declared = false;
  if (has_declared.exchange(true)) return;
  const FreezeHold hold;
  get_node_state().has_checkpoint_calls = true;
  get_node_state().has_checkpoints = true;
  update_open_roots(Recording());
}

void pass_boundary() {
  const FreezeHold hold;
  close_interval(Recording());
  record_mappings(Recording());
}

// A thread may be frozen between is_write_recorded and its write. A restore repeats that write, which is harmless
// unless it appends.
void resume_after_freeze() {
  const Recording recording;
  for (int descriptor = 0; descriptor < get_descriptor_limit(); ++descriptor) {
    const DescriptorState& state = get_descriptor_state(descriptor);
    if (state.interval_key > DescriptorState::kIgnored && state.is_appending && classify_descriptor(descriptor))
      record_descriptor_range(recording, descriptor, 0, 0);
  }
  record_mappings(recording);
}

void note_writable_mapping() { has_writable_mapping = true; }

}  // namespace libra::file_journal
