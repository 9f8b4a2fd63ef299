// The kernel ends sleeps and waits for descriptors with EINTR after any signal handler, SA_RESTART or not. The handler
// of a freeze therefore finishes such a call itself, so that the program does not notice.
#pragma once

#include <ucontext.h>

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace libra::image {

// Where a thread was blocked just before the signal. The signal frame lacks the number of the call.
struct BlockedCall {
  long number = -1;
  std::uintptr_t first_argument = 0;
  std::uintptr_t stack_pointer = 0;
  std::uintptr_t instruction_pointer = 0;
};

BlockedCall read_blocked_call(pid_t thread_id);

// Only for a handler that blocks all signals.
class InterruptedCall {
 public:
  InterruptedCall(ucontext_t& context, const BlockedCall& blocked_call);

  // The descriptor of a poll that has only one.
  std::optional<int> find_polled_descriptor() const;
  // Waits for the rest of the call's timeout, if any, and puts its result into the context.
  void finish();

 private:
  long get_argument(int index) const;
  std::optional<Duration> read_timeout() const;
  long wait_once(const timespec* timeout) const;
  void write_remaining_time() const;
  void restart();

  ucontext_t& context_;
  long number_ = -1;            // -1 if the signal has interrupted no call that needs help
  long continued_number_ = -1;  // of a call that the handler of an earlier freeze is finishing
  std::optional<TimePoint> deadline_;
  std::int64_t clock_offset_ns_ = 0;
};

}  // namespace libra::image
