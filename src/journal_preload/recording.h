#pragma once

#include <cstdint>

#include "file_journal/interval.h"

namespace libra::file_journal {

// The right to write records. One thread at a time has it, with its signals blocked. So the recorder can keep its
// buffers in static storage, needs neither the heap nor much stack, and works in a signal handler.
class Recording {
 public:
  Recording();
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;
  ~Recording();

  // Call it in the child of a fork.
  static void reset_lock();

  Interval get_interval() const { return interval_; }
  // Tells the user that a change to `path` is refused, unless `error` is 0. Returns `error`.
  long report_error(long error, const char* path) const;

 private:
  std::uint64_t previous_signal_mask_ = 0;
  Interval interval_;
};

}  // namespace libra::file_journal
