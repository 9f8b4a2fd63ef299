#include "trial.h"

#include <algorithm>
#include <charconv>
#include <iostream>
#include <stdexcept>
#include <utility>

namespace benchmarks {
namespace {

constexpr int kMinimumStepCount = 3;
constexpr int kMaximumStepCount = 2'000'000;
constexpr double kCalibrationFraction = 0.1;

}  // namespace

Trial::Trial(std::string specification, double duration_s, std::uint64_t seed)
    : specification_(std::move(specification)),
      remaining_parameters_(specification_),
      name_(take_parameter()),
      duration_s_(duration_s),
      seed_(seed) {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
}

std::string Trial::take_parameter() {
  std::string parameter = remaining_parameters_.substr(0, remaining_parameters_.find(':'));
  remaining_parameters_.erase(0, parameter.size() + 1);
  return parameter;
}

int Trial::parse_count() {
  const std::string text = take_parameter();
  int count = -1;
  if (std::from_chars(text.data(), text.data() + text.size(), count).ptr != text.data() + text.size() || count < 0) {
    throw std::invalid_argument("parameter '" + text + "' is not an integer from 0 to INT_MAX");
  }
  return count;
}

int Trial::parse_positive_count() {
  const int count = parse_count();
  if (count == 0) throw std::invalid_argument("parameter 0 is below 1");
  return count;
}

int Trial::parse_byte_count_as_words() {
  const int byte_count = parse_count();
  if (byte_count % sizeof(double) != 0) {
    throw std::invalid_argument("byte count " + std::to_string(byte_count) + " is not a multiple of 8");
  }
  return byte_count / sizeof(double);
}

std::string_view Trial::parse_choice(std::initializer_list<std::string_view> choices) {
  const std::string text = take_parameter();
  std::string message = "parameter '" + text + "' is not one of:";
  for (const std::string_view choice : choices) {
    if (text.empty() || text == choice) return choice;
    message.append(" ").append(choice);
  }
  throw std::invalid_argument(message);
}

void Trial::require_rank_count(int minimum) const {
  if (rank_count_ >= minimum) return;
  throw std::invalid_argument("rank count " + std::to_string(rank_count_) + " is below " + std::to_string(minimum));
}

void Trial::require_no_more_parameters() const {
  if (has_parameter()) throw std::invalid_argument("unused parameter '" + remaining_parameters_ + "'");
}

void Trial::run_exhaustive_step(const StepFunction& run_step) {
  MPI_Barrier(MPI_COMM_WORLD);
  run_step({next_step_index_++, seed_, true});
}

double Trial::time_steps(const StepFunction& run_step, int step_count) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = get_time_s();
  for (int index = 0; index < step_count; ++index) run_step({next_step_index_++, seed_, false});
  double elapsed_s = get_time_s() - start_s;
  MPI_Allreduce(MPI_IN_PLACE, &elapsed_s, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return elapsed_s;
}

int Trial::calibrate_step_count(const StepFunction& run_step) {
  require_no_more_parameters();
  run_exhaustive_step(run_step);
  // Libraries set up connections and buffers during the first steps.
  time_steps(run_step, 2);
  for (int step_count = kMinimumStepCount;; step_count *= 3) {
    const double elapsed_s = time_steps(run_step, step_count);
    if (elapsed_s >= kCalibrationFraction * duration_s_ || step_count >= kMaximumStepCount) {
      return std::clamp<double>(step_count * duration_s_ / elapsed_s, kMinimumStepCount, kMaximumStepCount);
    }
  }
}

double Trial::measure_mean_us(const StepFunction& run_step) {
  const int step_count = calibrate_step_count(run_step);
  const double elapsed_s = time_steps(run_step, step_count);
  run_exhaustive_step(run_step);
  record_metric("step_count", step_count);
  return 1e6 * elapsed_s / step_count;
}

void Trial::record_step_times(const StepFunction& run_step) {
  const int step_count = calibrate_step_count(run_step);
  std::vector<double> step_times_s(step_count);
  auto step_time_s = step_times_s.begin();
  double previous_s = 0;
  const auto run_recorded_step = [&](const Step& step) {
    if (step_time_s == step_times_s.begin()) previous_s = get_time_s();
    run_step(step);
    const double now_s = get_time_s();
    *step_time_s++ = now_s - std::exchange(previous_s, now_s);
  };
  record_metric("mean_us", 1e6 * time_steps(run_recorded_step, step_count) / step_count);
  run_exhaustive_step(run_step);
  MPI_Allreduce(MPI_IN_PLACE, step_times_s.data(), step_count, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  record_metric("p99_us", 1e6 * compute_quantile(step_times_s, 0.99));
  record_metric("step_count", step_count);
}

bool Trial::report_result() {
  MPI_Allreduce(MPI_IN_PLACE, &error_count_, 1, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank_ == 0) {
    std::cout << R"({"case": ")" << specification_ << R"(", "error_count": )" << error_count_;
    for (const auto& [name, value] : metrics_) std::cout << ", \"" << name << "\": " << value;
    std::cout << '}' << std::endl;
  }
  return error_count_ == 0;
}

}  // namespace benchmarks
