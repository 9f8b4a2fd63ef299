#include "journal_preload/content_recorder.h"

#include <algorithm>
#include <cstring>

#include "journal_preload/attachment.h"
#include "journal_preload/record_cache.h"
#include "journal_preload/undo_log.h"

namespace libra::file_journal {
namespace {

// Copying a chunk takes about as long as a sync. The copy ahead of a sequential writer is as long as what precedes it.
constexpr std::uint64_t kChunkSize = 256 * kKiB;
constexpr std::uint64_t kMaxReadAheadChunkCount = 64;
constexpr std::size_t kProbeCount = 8;

// A cache, like record_cache.h.
FileState file_states[4096];

bool is_chunk_recorded(std::uint64_t file_key, std::uint64_t chunk_index) {
  return is_recorded(file_key + chunk_index);
}

std::uint64_t compute_file_key(const struct stat& status, Interval interval) {
  return mix_key(mix_key(status.st_dev, status.st_ino), get_interval_key(interval));
}

// Returns the state that has `key`, or else one to replace.
FileState& find_state(std::uint64_t key, Interval interval) {
  FileState* free_state = &file_states[key % std::size(file_states)];
  for (std::size_t index = kProbeCount; index-- > 0;) {
    FileState& state = file_states[(key + index) % std::size(file_states)];
    if (state.key == key) return state;
    if (state.interval != interval) free_state = &state;
  }
  return *free_state;
}

FileState& create_state(const OpenFile& file, Interval interval, const JournalRoot* root, std::uint64_t initial_size) {
  const std::uint64_t key = compute_file_key(file.status, interval);
  FileState& state = find_state(key, interval);
  state.key = key;
  state.interval = interval;
  state.path_hash = hash_path(file.path.get_view());
  state.root = root;
  state.initial_size = initial_size;
  state.is_growing = false;
  state.written_end = 0;
  list_access(AccessKind::kWrittenFile, file.path.get_view());
  return state;
}

bool has_name(const OpenFile& file) {
  struct stat status;
  return read_status(AT_FDCWD, file.path.get_text(), status) == 0 && status.st_ino == file.status.st_ino;
}

// `file.status` precedes the append, so the first record has a size from before every change of the interval.
long append_size(const JournalRoot& root, const OpenFile& file, RecordHeader& first_record) {
  const UndoLog log(root.interval_directory.get_text(), kFileLogPrefix, file.status.st_ino);
  if (!log.read_first_record(first_record)) {
    first_record = describe_file(has_name(file) ? RecordKind::kSize : RecordKind::kUnnamedSize, file.status);
    if (first_record.kind == RecordKind::kUnnamedSize)
      link_into_root(root, DescriptorLink(file.descriptor).get_text(), file.status.st_ino, AT_SYMLINK_FOLLOW);
    if (const long error = log.append_record(first_record, file.path.get_view())) return error;
    log.read_first_record(first_record);
  }
  return first_record.kind == RecordKind::kCreation ? 0 : log.sync_records();
}

// Without `can_seek` the descriptor is the program's, and holes are read like data.
long copy_bytes(const UndoLog& log, int descriptor, bool can_seek, std::uint64_t offset, std::uint64_t end) {
  static std::byte buffer[RecordHeader::kMaxDataSize];
  while (offset < end) {
    RecordHeader header{.kind = RecordKind::kBytes, .offset = offset};
    const long data_offset = can_seek ? invoke_system_call(SYS_lseek, descriptor, offset, SEEK_DATA) : -EINVAL;
    ByteView data;
    if (data_offset == -ENXIO || data_offset > static_cast<long>(offset)) {
      header.size = std::min<std::uint64_t>(data_offset < 0 ? end : data_offset, end) - offset;
    } else {
      const long size =
          invoke_system_call(SYS_pread64, descriptor, +buffer, std::min(sizeof buffer, end - offset), offset);
      if (size <= 0) return size;  // Another process has recorded the rest, and cut it off.
      header.size = size;
      if (buffer[0] != std::byte{0} || std::memcmp(buffer, buffer + 1, size - 1) != 0) data = {buffer, header.size};
    }
    if (const long error = log.append_record(header, {}, data)) return error;
    offset += header.size;
  }
  return 0;
}

// Closing a second descriptor releases the process's record locks on the file, so the program's is used if it can be.
long copy_range(const UndoLog& log, const OpenFile& file, std::uint64_t begin, std::uint64_t end) {
  const bool is_sparse = file.status.st_blocks * S_BLKSIZE + static_cast<off_t>(kMiB) < file.status.st_size;
  if ((read_open_flags(file.descriptor) & (O_ACCMODE | O_DIRECT)) == O_RDWR && (!is_sparse || end - begin <= kMiB))
    return copy_bytes(log, file.descriptor, false, begin, end);
  const RawFile reader(DescriptorLink(file.descriptor).get_text(), O_RDONLY);
  return reader.get_error() != 0 ? reader.get_error() : copy_bytes(log, reader.get(), is_sparse, begin, end);
}

// Bytes beside the changed ones may still be written by a rank that has not passed the boundary.
void widen_range(const Recording& recording, std::uint64_t file_key, std::uint64_t& begin, std::uint64_t& end) {
  if (get_node_state().common_boundary < recording.get_interval().boundary) return;
  const std::uint64_t first_chunk = begin / kChunkSize;
  std::uint64_t chunk_count = 0;
  while (chunk_count < std::min(first_chunk, kMaxReadAheadChunkCount) &&
         is_chunk_recorded(file_key, first_chunk - chunk_count - 1))
    ++chunk_count;
  begin = first_chunk * kChunkSize;
  end = std::max(round_up(end, kChunkSize), begin + chunk_count * kChunkSize);
}

}  // namespace

long record_size(const Recording& recording, const OpenFile& file, FileState*& state) {
  const std::uint64_t key = compute_file_key(file.status, recording.get_interval());
  state = &find_state(key, recording.get_interval());
  if (state->key == key && state->path_hash == hash_path(file.path.get_view()) &&
      (state->root == nullptr || state->root->device == file.status.st_dev))
    return 0;
  const JournalRoot* root = nullptr;
  RecordHeader first_record;
  if (is_journaled_path(file.path.get_text())) {
    if (const long error = open_root(recording, file.path, root)) return error;
    if (const long error = append_size(*root, file, first_record)) return error;
  }
  state = &create_state(file, recording.get_interval(), root, first_record.size);
  return 0;
}

void record_creation(const Recording& recording, const OpenFile& file) {
  const JournalRoot* root = nullptr;
  if (is_journaled_path(file.path.get_text())) {
    if (open_root(recording, file.path, root) != 0) return;
    const UndoLog log(root->interval_directory.get_text(), kFileLogPrefix, file.status.st_ino);
    RecordHeader header{.kind = RecordKind::kCreation, .mode = file.status.st_mode, .inode = file.status.st_ino};
    if (!log.read_first_record(header) && log.append_record(header, file.path.get_view()) != 0) return;
  }
  create_state(file, recording.get_interval(), root, 0);
}

long record_bytes(const Recording& recording, const OpenFile& file, const FileState& state, std::uint64_t begin,
                  std::uint64_t end) {
  const std::uint64_t limit = std::min<std::uint64_t>(state.initial_size, file.status.st_size);
  const std::uint64_t truncation_key = state.key - 1;
  const bool is_truncation = end == kEndOfFile && !is_recorded(truncation_key);
  end = std::min(end, limit);
  if (begin >= end || (!is_truncation && are_bytes_recorded(state.key, begin, end))) return 0;
  widen_range(recording, state.key, begin, end);
  const JournalRoot* root = nullptr;
  if (const long error = open_root(recording, file.path, root)) return error;
  const UndoLog log(root->interval_directory.get_text(), kFileLogPrefix, file.status.st_ino);
  for (std::uint64_t offset = begin; offset < std::min(end, limit);) {
    const bool is_run_recorded = is_chunk_recorded(state.key, offset / kChunkSize);
    const std::uint64_t run_begin = offset;
    while (offset < std::min(end, limit) && is_chunk_recorded(state.key, offset / kChunkSize) == is_run_recorded)
      offset = round_up(offset + 1, kChunkSize);
    if (const long error = is_run_recorded ? 0 : copy_range(log, file, run_begin, std::min({offset, end, limit})))
      return error;
  }
  if (const long error = is_truncation ? log.append_record({.kind = RecordKind::kTruncation}, {}) : 0) return error;
  if (const long error = log.sync_data()) return error;
  if (is_truncation) mark_recorded(truncation_key);
  const std::uint64_t recorded_end = end >= limit ? round_up(limit, kChunkSize) : end;
  for (std::uint64_t index = round_up(begin, kChunkSize) / kChunkSize; index < recorded_end / kChunkSize; ++index)
    mark_recorded(state.key + index);
  return 0;
}

long record_range(const Recording& recording, const OpenFile& file, std::uint64_t begin, std::uint64_t end) {
  FileState* state = nullptr;
  if (const long error = record_size(recording, file, state)) return error;
  return record_bytes(recording, file, *state, begin, end);
}

bool are_bytes_recorded(std::uint64_t file_key, std::uint64_t begin, std::uint64_t end) {
  for (std::uint64_t index = begin / kChunkSize; index * kChunkSize < end; ++index) {
    if (!is_chunk_recorded(file_key, index)) return false;
  }
  return true;
}

const FileState* find_file_state(const Recording& recording, const struct stat& status) {
  const std::uint64_t key = compute_file_key(status, recording.get_interval());
  const FileState& state = find_state(key, recording.get_interval());
  return state.key == key ? &state : nullptr;
}

}  // namespace libra::file_journal
