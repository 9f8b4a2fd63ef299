// Decides, without a system call or a lock, whether a write needs a record. An append needs none after the first.
#pragma once

#include <sys/types.h>

#include "journal_preload/attachment.h"
#include "journal_preload/content_recorder.h"

namespace libra::file_journal {

// The offset of a write that uses the descriptor's own.
inline constexpr off_t kCurrentOffset = -1;

// Threads that share a descriptor race for its offset anyway, so relaxed accesses suffice after that of the key.
struct DescriptorState {
  static constexpr std::uint64_t kUnknown = 0;
  static constexpr std::uint64_t kIgnored = 1;  // a pipe, a socket, a device, or a file without a name

  std::atomic<std::uint64_t> interval_key;  // or one of the above
  std::atomic<std::uint64_t> file_key;
  std::atomic<std::uint64_t> initial_size;
  std::atomic<FileState*> file;
  // A lower bound of the descriptor's offset, if no descriptor has been repositioned since seek_count.
  std::atomic<std::uint64_t> position;
  std::atomic<std::uint32_t> seek_count;
  std::atomic<bool> is_appending;
};

// The state is shared by all descriptors beyond the table, and is then always unknown.
DescriptorState& get_descriptor_state(int descriptor);
// Call it when `descriptor` has got another file or other flags.
void reset_descriptor(int descriptor);
void reset_all_descriptors();
// Call it before `descriptor` is closed.
void release_descriptor(int descriptor);
void note_seek(int descriptor, off_t position);
// One more than the highest descriptor that the process has opened for writing or written to.
int get_descriptor_limit();

// Returns whether `byte_count` bytes can be written at `offset` without a record, and sets a kCurrentOffset if so.
bool is_write_recorded(int descriptor, DescriptorState& state, off_t& offset, std::size_t byte_count);
// Returns whether `descriptor` is that of a regular file with a name, open for writing. Marks any other as ignored.
bool classify_descriptor(int descriptor);
// Records the write, and sets a kCurrentOffset. Returns a negated error number, or 0.
long record_write(const Recording& recording, int descriptor, off_t& offset, std::size_t byte_count);
// The same for a change that does not append even under O_APPEND, such as a truncation.
long record_descriptor_range(const Recording& recording, int descriptor, std::uint64_t begin, std::uint64_t end);
void note_write(DescriptorState& state, off_t offset, ssize_t byte_count, bool is_positioned);
void note_size(int descriptor, std::uint64_t size);

}  // namespace libra::file_journal
