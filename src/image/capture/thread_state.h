// What the kernel holds for one thread, apart from the registers and masks in its signal frame.
#pragma once

#include <sched.h>
#include <sys/types.h>
#include <ucontext.h>

#include <array>
#include <cstdint>
#include <optional>

#include "image/kernel_signals.h"

namespace libra::image {

// It lies on the stack of its thread.
struct ThreadState {
  // The first fields of the kernel's sched_attr.
  struct Scheduling {
    std::uint32_t size;
    std::array<std::uint32_t, 11> fields;
  };

  // The id that the C library has cached, and writes into the locks that the thread takes.
  pid_t get_lock_owner_id() const { return cached_id != nullptr ? *cached_id : id; }

  pid_t id;
  pid_t previous_id;  // in the image from which the process was last restored
  pid_t* cached_id;
  // Whether a lock or a register may hold the cached id, which then has to stay as it is.
  bool must_keep_cached_id;
  bool has_tile_registers;
  std::optional<int> polled_descriptor;  // if the thread was waiting for just one
  std::uintptr_t thread_pointer;
  std::uintptr_t free_stack_end;
  std::uintptr_t robust_list;
  std::size_t robust_list_size;
  SignalSet pending_signals;
  std::array<char, 16> name;
  Scheduling scheduling;
  cpu_set_t affinity;
  unsigned cpu;
  std::array<void*, 5> jump_buffer;
};

// Call it before the first freeze.
void locate_lock_code();

// Describes the calling thread, whose interrupted state is `context`, if it has one.
void save_thread_state(ThreadState& state, const ucontext_t* context);

// Runs `body` and returns false. In a process that is restored from an image taken meanwhile, it returns true instead.
bool run_as_resumable(ThreadState& state, void (*body)(void*), void* argument);

// Makes the calling thread, which has the thread pointer already, return from run_as_resumable.
[[noreturn]] void resume_as_calling_thread(ThreadState& state);
// The same for a new thread. Returns false, with errno set, if it cannot start.
bool resume_as_new_thread(ThreadState& state);

// The kernel writes to the thread's area for restartable sequences until this call.
void unregister_restartable_sequences();

}  // namespace libra::image
