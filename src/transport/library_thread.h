// The threads that the library adds to a rank.
#pragma once

#include <sys/types.h>

#include <functional>

namespace libra {

// `body` runs until the process exits. Its thread blocks all signals, so the program's handlers run on the program's
// threads, and has the default floating-point environment. Throws std::system_error if the thread cannot start.
void start_library_thread(std::function<void()> body);

int get_library_thread_count();
bool is_library_thread(pid_t thread_id);

}  // namespace libra
