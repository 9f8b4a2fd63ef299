#pragma once

#include "agent/event_log.h"
#include "base/clock.h"
#include "base/format.h"
#include "profile/move_pause.h"

namespace libra {

// Times the pause of the last move on one agent, from the freeze in one attempt to the thaw in the next.
class PauseMeter {
 public:
  // A new host learns of the freeze `elapsed_time` after it.
  void start_pause(Duration elapsed_time = {}) {
    start_time_ = Clock::now() - elapsed_time;
    pause_ = {};
  }

  void end_phase(PausePhase phase) {
    const auto index = static_cast<std::size_t>(phase);
    pause_.end_times_s[index] = convert_to_seconds(get_elapsed_time());
    EventLog().record_event("pause", format_text("{} {:.3f}", kPausePhaseNames[index], pause_.end_times_s[index]));
  }

  Duration get_elapsed_time() const { return Clock::now() - start_time_; }
  const MovePause& get_pause() const { return pause_; }

 private:
  TimePoint start_time_;
  MovePause pause_;
};

}  // namespace libra
