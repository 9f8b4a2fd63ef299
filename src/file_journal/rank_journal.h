// The MPI library's side of the file journal. In a process without a journal, such as one of a job without
// --checkpoint-dir, the calls do nothing and the lists are empty.
#pragma once

#include "file_journal/file_accesses.h"

namespace libra::file_journal {

bool is_journal_active();

// Call it at each checkpoint call of the program: the job's start then counts as a checkpoint.
void declare_checkpoint_calls();

// Call it exactly once for each save that the rank submits, even a failed one, after the flush of its buffers.
void pass_checkpoint_boundary();

// Call it at the end of a freeze and of a restore, before any thread of the program continues. It takes no lock that a
// frozen thread can hold and does not use the heap.
void handle_thaw();

// As read_file_accesses, for this rank with its wrapper scripts and children.
FileAccesses read_rank_accesses(std::uint64_t& position);

// Whether an absolute, canonical path is never rolled back: --rollback-exclude covers it, or it is Libra's own.
bool is_excluded_from_rollback(const std::string& path);

}  // namespace libra::file_journal
