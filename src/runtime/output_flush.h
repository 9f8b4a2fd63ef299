#pragma once

#include <chrono>

namespace libra {

constexpr std::chrono::seconds kOutputFlushTimeout(2);

// Writes out what the program has buffered in C streams and Fortran units, for an exit that runs no exit handlers.
// It abandons a flush that makes no progress for kOutputFlushTimeout, and any flush after 25 s. From the call on, any
// other thread that crashes, calls exit or calls this function is suspended, so that the caller decides how the process
// ends.
void flush_program_output();

}  // namespace libra
