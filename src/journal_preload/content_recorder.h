// Records how to undo changes to the contents of regular files: the size of each file when the interval first changed
// it, and the bytes below that size before they are overwritten or cut off.
//
// Cost per interval: one synced record per file, and one synced copy per chunk that is overwritten.
#pragma once

#include <atomic>

#include "file_journal/record.h"
#include "journal_preload/journal_root.h"

namespace libra::file_journal {

inline constexpr std::uint64_t kEndOfFile = INT64_MAX;

// What this process knows of a file in one interval. The object may later describe another file.
struct FileState {
  std::uint64_t key = 0;  // of the file and the interval
  Interval interval;
  std::uint64_t path_hash = 0;
  const JournalRoot* root = nullptr;  // null if the file is not journaled
  std::uint64_t initial_size = 0;
  bool is_growing = false;  // a descriptor has appended to what the file held
  std::atomic<std::uint64_t> written_end = 0;

  void note_written_end(std::uint64_t end) {
    if (end > written_end.load(std::memory_order_relaxed)) written_end.store(end, std::memory_order_relaxed);
  }
};

struct OpenFile {
  int descriptor;  // may have O_PATH
  const struct stat& status;
  const PathBuffer& path;
};

// The functions that return a long return a negated error number, or 0.

// Call it before the first change to a file in an interval. Sets `state`.
long record_size(const Recording& recording, const OpenFile& file, FileState*& state);
// Call it after the creation of a file, whose path has been recorded. It saves the sync of record_size.
void record_creation(const Recording& recording, const OpenFile& file);
// Call it before the bytes from `begin` to `end` change.
long record_bytes(const Recording& recording, const OpenFile& file, const FileState& state, std::uint64_t begin,
                  std::uint64_t end);
// Both of the above, for a caller that needs no state.
long record_range(const Recording& recording, const OpenFile& file, std::uint64_t begin, std::uint64_t end);
// Whether this process has recorded those bytes of the file with FileState::key `file_key`. It needs no Recording.
bool are_bytes_recorded(std::uint64_t file_key, std::uint64_t begin, std::uint64_t end);

// Returns null unless this process has changed the file in the interval of `recording`.
const FileState* find_file_state(const Recording& recording, const struct stat& status);

}  // namespace libra::file_journal
