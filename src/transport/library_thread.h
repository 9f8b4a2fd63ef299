// The threads that the library adds to a rank.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "base/clock.h"

namespace libra {

// `body` runs until the process exits. Its thread blocks all signals, so the program's handlers run on the program's
// threads, and has the default floating-point environment. It does not keep a process whose other threads have exited.
// Throws std::system_error if the thread cannot start.
void start_library_thread(std::function<void()> body);

// The main thread counts also after its exit. Returns nothing without /proc.
std::optional<int> count_program_threads();
inline bool has_several_program_threads() { return count_program_threads() != 1; }
bool is_library_thread(pid_t thread_id);
bool has_main_thread_exited();
// Each returns nothing unless `thread_id` is a thread of this process.
std::optional<Duration> read_thread_cpu_time(pid_t thread_id);
// It advances only while the thread is in user mode.
std::optional<Duration> read_thread_user_time(pid_t thread_id);

}  // namespace libra
