// The threads that the library adds to a rank.
#pragma once

#include <functional>

namespace libra {

// `body` runs until the process exits. Its thread blocks all signals, so the program's handlers run on the program's
// threads. Throws std::system_error if the thread cannot start.
void start_library_thread(std::function<void()> body);

int get_library_thread_count();

}  // namespace libra
