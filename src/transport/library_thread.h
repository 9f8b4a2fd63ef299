// The threads that the library adds to a rank.
#pragma once

#include <sys/types.h>

#include <functional>

namespace libra {

// `body` runs until the process exits. Its thread blocks all signals, so the program's handlers run on the program's
// threads, and has the default floating-point environment. It does not keep a process whose other threads have exited.
// Throws std::system_error if the thread cannot start.
void start_library_thread(std::function<void()> body);

// The main thread counts also after its exit. Returns true without /proc.
bool has_several_program_threads();
bool is_library_thread(pid_t thread_id);

}  // namespace libra
