// One run of one benchmark case: its parameters, its timed loop and its result line.
#pragma once

#include <mpi.h>

#include <functional>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/payload.h"
#include "common/timing.h"

namespace benchmarks {

using StepFunction = std::function<void(const Step&)>;

// Invalid parameters throw std::invalid_argument on every rank. Steps are numbered consecutively from 0.
class Trial {
 public:
  // `specification` is NAME[:PARAMETER]...
  Trial(std::string specification, double duration_s, std::uint64_t seed);

  int get_rank() const { return rank_; }
  int get_rank_count() const { return rank_count_; }
  double get_duration_s() const { return duration_s_; }
  std::uint64_t get_seed() const { return seed_; }
  const std::string& get_name() const { return name_; }

  bool has_parameter() const { return !remaining_parameters_.empty(); }
  // Each of these consumes the next parameter. An omitted choice is the first one.
  int parse_count();
  int parse_positive_count();
  int parse_byte_count_as_words();
  std::string_view parse_choice(std::initializer_list<std::string_view> choices);

  void require_rank_count(int minimum) const;
  void require_no_more_parameters() const;

  // Collective. Runs steps for about the duration, between two exhaustive ones, and returns the slowest rank's mean.
  double measure_mean_us(const StepFunction& run_step);
  // As above, but also reads the clock after each step, and records mean_us and p99_us of the slowest rank per step.
  void record_step_times(const StepFunction& run_step);

  void record_metric(const std::string& name, double value) { metrics_[name] = value; }
  void add_errors(std::int64_t error_count) { error_count_ += error_count; }

  // Collective. Prints rank 0's metrics as a line of JSON, and returns whether all ranks' data was correct.
  bool report_result();

 private:
  std::string take_parameter();
  void run_exhaustive_step(const StepFunction& run_step);
  double time_steps(const StepFunction& run_step, int step_count);
  int calibrate_step_count(const StepFunction& run_step);

  std::string specification_;
  std::string remaining_parameters_;
  std::string name_;
  double duration_s_;
  std::uint64_t seed_;
  int rank_ = 0;
  int rank_count_ = 0;
  std::int64_t next_step_index_ = 0;
  std::int64_t error_count_ = 0;
  std::map<std::string, double> metrics_;
};

}  // namespace benchmarks
