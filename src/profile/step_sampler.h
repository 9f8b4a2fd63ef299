// Keeps the phases of a bounded, pseudo-random sample of one rank's steps. A step lasts from the end of one collective
// call to that of the next. Ranks that make the same calls sample the same steps. All-zero memory is the initial state.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "base/clock.h"
#include "base/codec.h"

namespace libra {

// Each ends at the rank's last point-to-point call of the step, at the start of its collective call, and at the end.
enum class Phase : std::uint8_t { kExchange, kComputation, kCollective };

inline constexpr std::size_t kPhaseCount = 3;

struct StepSample {
  std::uint32_t step_number = 0;
  std::array<float, kPhaseCount> end_times_s{};  // by Phase, from the start of the step

  bool operator==(const StepSample& other) const = default;
  LIBRA_FIELDS(step_number, end_times_s)
};

class StepSampler {
 public:
  void record_phase_end(Phase phase, TimePoint now) { end_times_[static_cast<std::size_t>(phase)] = now; }

  // A step that began before `earliest_time` gives no sample.
  void finish_step(TimePoint now, TimePoint earliest_time) {
    const TimePoint start_time = end_times_.back();
    end_times_.back() = now;
    const auto step_number = static_cast<std::uint32_t>(++step_count_);
    if (!is_sampled(step_number) || start_time < earliest_time) return;
    StepSample& sample = samples_[sample_count_++];
    sample.step_number = step_number;
    for (std::size_t index = 0; index < kPhaseCount; ++index)
      sample.end_times_s[index] =
          static_cast<float>(convert_to_seconds(std::max(end_times_[index], start_time) - start_time));
    while (sample_count_ == samples_.size()) halve_samples();
  }

  std::uint64_t get_step_count() const { return step_count_; }
  // Ascending. A rank that was killed may have left the count at the capacity.
  std::span<const StepSample> get_samples() const {
    return {samples_.data(), std::min(sample_count_, samples_.size())};
  }

 private:
  // A regular stride would sample only one of the collective calls that a model makes in turn.
  bool is_sampled(std::uint32_t step_number) const {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    return std::countl_zero(step_number * kGoldenRatio) >= level_;
  }

  void halve_samples() {
    ++level_;
    const auto removed =
        std::ranges::remove_if(samples_, [&](auto& sample) { return !is_sampled(sample.step_number); });
    sample_count_ = samples_.size() - removed.size();
  }

  std::array<TimePoint, kPhaseCount> end_times_;
  std::uint64_t step_count_;
  int level_;  // one step in 2^level_ is sampled
  std::size_t sample_count_;
  std::array<StepSample, 64> samples_;
};

}  // namespace libra
