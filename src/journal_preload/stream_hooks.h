// The C library's streams call write and lseek directly, where no interposed function sees them. But they reach those
// calls through exported tables of function pointers, which can be changed.
#pragma once

namespace libra::file_journal {

// Prints a warning if the tables are not as expected.
void install_stream_hooks();

}  // namespace libra::file_journal
