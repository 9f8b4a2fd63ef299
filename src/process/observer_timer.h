#pragma once

#include <algorithm>
#include <functional>

#include "network/event_loop.h"

namespace libra {

// A periodic timer that tells how long this process has been observing since the last call. A late call counts as
// two intervals at most: while the observer was paused, the processes that it watches may have been paused too.
class ObserverTimer {
 public:
  ObserverTimer(EventLoop& loop, Duration interval, std::function<void(Duration observed_time)> handler)
      : timer_(loop, [this, interval, handler = std::move(handler)] {
          const TimePoint previous_time = std::exchange(last_time_, Clock::now());
          timer_.start_at(last_time_ + interval);
          handler(std::min(last_time_ - previous_time, 2 * interval));
        }) {
    timer_.start_at(last_time_ + interval);
  }

 private:
  TimePoint last_time_ = Clock::now();
  Timer timer_;
};

}  // namespace libra
