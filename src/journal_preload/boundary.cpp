#include "journal_preload/boundary.h"

#include <cstdlib>
#include <cstring>

#include "image/freeze_hold.h"
#include "journal_preload/descriptor_table.h"
#include "journal_preload/system_calls.h"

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
// can be kept. A file that the process has never written, such as an input that Fortran has opened for both directions,
// may count too.
void mark_open_file(const Recording& recording, int descriptor) {
  static PathBuffer path;
  static PathBuffer marker;
  const JournalRoot* root = nullptr;
  if (!is_writable_mode(read_open_flags(descriptor)) || !classify_descriptor(descriptor) ||
      path.assign_descriptor_path(descriptor) != 0 || !is_journaled_path(path.get_text()) ||
      find_root(recording, path, root) != 0)
    return;
  append_interval_name(marker.assign(root->path.get_view()), kOpenFilesPrefix, recording.get_interval());
  create_private_directory(marker.get_text());
  marker.append_name(kPathLogPrefix).append_number(hash_path(path.get_view()));
  const RawFile file(marker.get_text(), O_WRONLY | O_CREAT);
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
  const int descriptor_limit = get_descriptor_limit();
  {
    const Recording recording;
    for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) release_descriptor(descriptor);
    const Interval interval = recording.get_interval();
    record_extents(recording, {interval.generation, interval.boundary + 1});
    get_rank_state().boundary = interval.boundary + 1;
  }
  const Recording recording;
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) mark_open_file(recording, descriptor);
  record_mappings(recording);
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
