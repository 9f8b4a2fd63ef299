#pragma once

#include <optional>

#include "base/clock.h"

namespace libra {

// Selects how long before its time limit a job stops; journal/time-limit.md has the reasons.
class TimeBudget {
 public:
  explicit TimeBudget(Duration limit) : limit_(limit) {}

  // `interval` is the time since the program's previous save or start, and zero for an image. `paced_time` is
  // the part of `duration` in which the save has used only idle time.
  void record_save(Duration duration, Duration interval, Duration paced_time = {});
  void record_archive_copy(Duration duration);

  bool has_save() const { return save_duration_.has_value(); }
  // These count from the job's start. From the first, the job stops at its next checkpoint. At the second, it ends
  // without one.
  Duration compute_stop_time() const;
  Duration compute_interrupt_time() const { return limit_ - compute_reserve() / 2; }

 private:
  Duration compute_reserve() const;

  Duration limit_;
  // The longest of each:
  std::optional<Duration> save_duration_;  // as expected at full speed
  Duration save_interval_{};
  Duration copy_duration_{};
};

}  // namespace libra
