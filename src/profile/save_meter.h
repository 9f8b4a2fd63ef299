// Measures how long the saves of one attempt take, and how much they slow the program meanwhile.
#pragma once

#include <optional>
#include <utility>

#include "profile/job_profile.h"

namespace libra {

// The program's speed is the rate at which a rank starts MPI operations.
struct ProgressMark {
  TimePoint time;
  std::uint64_t operation_count = 0;
};

class SaveMeter {
 public:
  // Only the time between two saves counts for the usual speed, so that initialization and final output do not.
  void record_start(const ProgressMark& mark) {
    if (const auto end = std::exchange(end_, std::nullopt)) between_saves_.add(*end, mark);
    start_ = mark;
  }

  void record_confirmation(const ProgressMark& mark) {
    const std::optional<ProgressMark> start = std::exchange(start_, std::nullopt);
    saved_time_ = start.value_or(mark).time;
    if (!start) return;
    end_ = mark;
    during_saves_.add(*start, mark);
    const double duration_s = convert_to_seconds(mark.time - start->time);
    saves_.append({1, duration_s, duration_s});
  }

  // The time of the state that the last confirmed save holds.
  std::optional<TimePoint> get_saved_time() const { return saved_time_; }

  SaveProfile create_profile() const {
    SaveProfile saves = saves_;
    if (between_saves_.operation_count < kMinOperationCount) return saves;
    saves.compared_s = during_saves_.time_s;
    saves.delay_s =
        during_saves_.time_s - between_saves_.time_s * during_saves_.operation_count / between_saves_.operation_count;
    return saves;
  }

 private:
  static constexpr double kMinOperationCount = 10;

  struct Progress {
    double time_s = 0;
    double operation_count = 0;

    void add(const ProgressMark& start, const ProgressMark& end) {
      time_s += convert_to_seconds(end.time - start.time);
      operation_count += static_cast<double>(end.operation_count - start.operation_count);
    }
  };

  std::optional<ProgressMark> start_;
  std::optional<ProgressMark> end_;
  std::optional<TimePoint> saved_time_;
  Progress during_saves_;
  Progress between_saves_;
  SaveProfile saves_;
};

}  // namespace libra
