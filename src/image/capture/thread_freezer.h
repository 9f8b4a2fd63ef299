// Parks all threads of the process but the caller in a signal handler. The kernel's signal frame then holds each one's
// registers, signal mask and alternate stack, in memory that is part of the image.
#pragma once

#include <span>

#include "image/capture/refusal.h"
#include "image/capture/thread_state.h"

namespace libra::image {

inline constexpr std::size_t kMaxThreadCount = 4096;

// `task_directory` is an open descriptor of /proc/self/task. After a refusal no thread is parked.
void freeze_threads(int task_directory, ThreadState& own_state, Refusal& refusal);
void thaw_threads();

// These are valid between the two, also in a restored process. The list includes the thread that froze the others.
std::span<ThreadState* const> list_frozen_threads();
ThreadState& get_main_thread();

// In a restored process: returns once all other threads are parked again.
void wait_for_resumed_threads();

}  // namespace libra::image
