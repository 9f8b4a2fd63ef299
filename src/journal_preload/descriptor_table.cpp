#include "journal_preload/descriptor_table.h"

#include <algorithm>

#include "journal_preload/system_calls.h"

namespace libra::file_journal {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr int kTableSize = 16384;

DescriptorState descriptor_states[kTableSize + 1];
std::atomic<int> descriptor_limit = STDERR_FILENO + 1;
// Duplicates share their offset, so a seek in one descriptor invalidates the positions of all others.
std::atomic<std::uint32_t> seek_count = 0;

bool is_in_table(int descriptor) { return static_cast<unsigned>(descriptor) < kTableSize; }

void raise_descriptor_limit(int descriptor) {
  int limit = descriptor_limit.load(kRelaxed);
  while (limit <= descriptor && !descriptor_limit.compare_exchange_weak(limit, descriptor + 1)) {
  }
}

std::uint64_t add_saturating(std::uint64_t offset, std::size_t byte_count) {
  return offset + std::min<std::uint64_t>(byte_count, kEndOfFile - offset);
}

void note_written_end(const DescriptorState& state, std::uint64_t end) {
  FileState* file = state.file.load(kRelaxed);
  if (file != nullptr) file->note_written_end(end);
}

bool is_tracked(const DescriptorState& state) { return state.interval_key.load() > DescriptorState::kIgnored; }

}  // namespace

DescriptorState& get_descriptor_state(int descriptor) {
  return descriptor_states[is_in_table(descriptor) ? descriptor : kTableSize];
}

void reset_descriptor(int descriptor) {
  if (descriptor < 0) return;
  raise_descriptor_limit(descriptor);
  get_descriptor_state(descriptor).interval_key = DescriptorState::kUnknown;
}

void reset_all_descriptors() {
  for (int descriptor = get_descriptor_limit() - 1; descriptor >= 0; --descriptor) reset_descriptor(descriptor);
}

// Under O_APPEND only the kernel knows where the last write has ended.
void release_descriptor(int descriptor) {
  DescriptorState& state = get_descriptor_state(descriptor);
  if (is_tracked(state) && state.is_appending.load(kRelaxed))
    note_written_end(state, std::max(read_position(descriptor), 0L));
  state.interval_key = DescriptorState::kUnknown;
}

void note_seek(int descriptor, off_t position) {
  DescriptorState& state = get_descriptor_state(descriptor);
  if (position < 0 || state.interval_key.load(kRelaxed) == DescriptorState::kIgnored) return;
  state.position.store(position, kRelaxed);
  state.seek_count.store(++seek_count, kRelaxed);
}

int get_descriptor_limit() { return descriptor_limit; }

bool is_write_recorded(int descriptor, DescriptorState& state, off_t& offset, std::size_t byte_count) {
  if (state.interval_key.load(std::memory_order_acquire) != get_interval_key(get_current_interval())) return false;
  if (state.is_appending.load(kRelaxed)) return true;
  const std::uint64_t initial_size = state.initial_size.load(kRelaxed);
  long position = offset;
  if (offset == kCurrentOffset) {
    const std::uint32_t current_seek_count = seek_count.load(kRelaxed);
    position = static_cast<long>(state.position.load(kRelaxed));
    if (state.seek_count.load(kRelaxed) != current_seek_count || position < static_cast<long>(initial_size)) {
      if ((position = read_position(descriptor)) < 0) return false;
      state.position.store(position, kRelaxed);
      state.seek_count.store(current_seek_count, kRelaxed);
    }
  }
  if (position < static_cast<long>(initial_size) &&
      !are_bytes_recorded(state.file_key.load(kRelaxed), position,
                          std::min(add_saturating(position, byte_count), initial_size)))
    return false;
  offset = position;
  return true;
}

bool classify_descriptor(int descriptor) {
  struct stat status;
  if (read_status(descriptor, status) != 0) return false;
  if (S_ISREG(status.st_mode) && status.st_nlink > 0) return is_writable_mode(read_open_flags(descriptor));
  if (!is_in_table(descriptor)) return false;
  raise_descriptor_limit(descriptor);
  get_descriptor_state(descriptor).interval_key = DescriptorState::kIgnored;
  return false;
}

long record_write(const Recording& recording, int descriptor, off_t& offset, std::size_t byte_count) {
  if (offset == kCurrentOffset) offset = std::max(read_position(descriptor), 0L);
  const bool is_appending = (read_open_flags(descriptor) & O_APPEND) != 0;
  return record_descriptor_range(recording, descriptor, offset, add_saturating(offset, is_appending ? 0 : byte_count));
}

long record_descriptor_range(const Recording& recording, int descriptor, std::uint64_t begin, std::uint64_t end) {
  static PathBuffer path;
  struct stat status;
  if (read_status(descriptor, status) != 0 || path.assign_descriptor_path(descriptor) != 0) return 0;
  const OpenFile open_file{descriptor, status, path};
  FileState* file = nullptr;
  long error = record_size(recording, open_file, file);
  if (error == 0) error = record_bytes(recording, open_file, *file, begin, end);
  if (error != 0 || !is_in_table(descriptor)) return recording.report_error(error, path.get_text());
  raise_descriptor_limit(descriptor);
  const bool is_appending = (read_open_flags(descriptor) & O_APPEND) != 0;
  file->is_growing |= status.st_size > 0 && (is_appending || begin >= static_cast<std::uint64_t>(status.st_size));
  DescriptorState& state = get_descriptor_state(descriptor);
  state.file_key.store(file->key, kRelaxed);
  state.initial_size.store(file->initial_size, kRelaxed);
  state.file.store(file, kRelaxed);
  state.seek_count.store(seek_count - 1, kRelaxed);
  state.is_appending.store(is_appending, kRelaxed);
  state.interval_key = get_interval_key(recording.get_interval());
  return 0;
}

void note_write(DescriptorState& state, off_t offset, ssize_t byte_count, bool is_positioned) {
  if (byte_count <= 0 || state.is_appending.load(kRelaxed)) return;
  if (!is_positioned) state.position.store(offset + byte_count, kRelaxed);
  note_written_end(state, offset + byte_count);
}

void note_size(int descriptor, std::uint64_t size) {
  const DescriptorState& state = get_descriptor_state(descriptor);
  if (FileState* file = state.file.load(kRelaxed); is_tracked(state) && file != nullptr) file->written_end = size;
}

}  // namespace libra::file_journal
