// The records that a process writes when its rank enters a new interval.
#pragma once

namespace libra::file_journal {

// These implement the calls of file_journal/rank_journal.h.
void declare_checkpoints();
void pass_boundary();
void resume_after_freeze();

// Call it when the process maps a regular file with MAP_SHARED and PROT_WRITE.
void note_writable_mapping();

}  // namespace libra::file_journal
