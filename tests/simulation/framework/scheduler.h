// The clock and the randomness of a simulation. A run is a function of its seed alone. With
// LIBRA_SIMULATION_TRACE set it prints its main events.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <iostream>
#include <random>
#include <vector>

#include "base/clock.h"
#include "base/format.h"

namespace libra::simulation {

class Scheduler {
 public:
  using Action = std::function<void()>;

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  TimePoint get_time() const { return time_; }

  // Actions with equal times run in the order of scheduling.
  void schedule(Duration delay, Action action) {
    events_.push_back({time_ + std::max(delay, Duration::zero()), ++sequence_number_, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), is_later);
  }

  // Returns whether `is_done` became true within `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout) {
    const TimePoint deadline = time_ + timeout;
    while (!is_done()) {
      if (events_.empty() || events_.front().time > deadline) {
        time_ = deadline;
        return false;
      }
      std::pop_heap(events_.begin(), events_.end(), is_later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      time_ = event.time;
      event.action();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  template <typename... Arguments>
  void trace_event(fmt::format_string<const Arguments&...> pattern, const Arguments&... arguments) const {
    static const bool is_enabled = std::getenv("LIBRA_SIMULATION_TRACE") != nullptr;
    if (!is_enabled) return;
    std::cout << format_text("{:8.3f} ", convert_to_seconds(time_.time_since_epoch()))
              << format_text(pattern, arguments...) << '\n';
  }

  // The standard distributions differ between libraries, so they would not replay.
  std::uint64_t draw_bits() { return random_(); }
  int draw_integer(int minimum, int maximum) { return minimum + static_cast<int>(random_() % (maximum - minimum + 1)); }
  bool draw_chance(double probability) { return static_cast<double>(random_() >> 11) * 0x1p-53 < probability; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(random_() % ((maximum - minimum).count() + 1));
  }

 private:
  struct Event {
    TimePoint time;
    std::uint64_t sequence_number;
    Action action;
  };

  static bool is_later(const Event& first, const Event& second) {
    return std::tie(first.time, first.sequence_number) > std::tie(second.time, second.sequence_number);
  }

  std::mt19937_64 random_;
  TimePoint time_;
  std::uint64_t sequence_number_ = 0;
  std::vector<Event> events_;
};

}  // namespace libra::simulation
