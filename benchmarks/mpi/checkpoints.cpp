// The cost of Libra's checkpoints beside the uniform halo step. Each time is that of the slowest rank.
#include "cases.h"

#if __has_include(<mpix.h>)
#include <mpix.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "common/buffer.h"
#include "halo.h"

namespace benchmarks {
namespace {

constexpr int kSaveCount = 3;
// In the working directory. It takes the time of the crash to the next attempt.
constexpr const char* kCrashTimePath = "mpi_benchmark_crash_time";

template <typename Operation>
double measure_ms(const Operation& operation) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = get_time_s();
  operation();
  double elapsed_ms = 1e3 * (get_time_s() - start_s);
  MPI_Allreduce(MPI_IN_PLACE, &elapsed_ms, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return elapsed_ms;
}

// A registered region, and the seeded contents that a restore has to reproduce.
class State {
 public:
  explicit State(Trial& trial)
      : words_(trial.parse_byte_count_as_words()), contents_({0, trial.get_seed(), true}, trial.get_rank()) {
    MPIX_Checkpoint_register("state", words_.data(), words_.get_words().size_bytes());
  }

  std::span<double> get_words() const { return words_.get_words(); }
  const Payload& get_contents() const { return contents_; }

  // Changes every word, since a save skips unchanged pages.
  void write_contents(const Trial& trial, int step) {
    contents_ = Payload({step, trial.get_seed(), true}, trial.get_rank());
    contents_.write_words(get_words());
  }

  static bool restore_checkpoint() {
    std::int64_t step = 0;
    int is_found = 0;
    MPIX_Checkpoint_restore(&step, &is_found);
    return is_found;
  }

 private:
  Buffer words_;
  Payload contents_;
};

// Appends step times until `request` is complete on every rank. The vote on that is not part of a step's time.
void run_steps_during(MPI_Request& request, const Trial& trial, const StepFunction& run_step,
                      std::vector<double>& step_times_us) {
  for (int is_complete = 0; !is_complete;) {
    const double start_s = get_time_s();
    run_step({std::ssize(step_times_us), trial.get_seed(), false});
    step_times_us.push_back(1e6 * (get_time_s() - start_s));
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &is_complete, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  }
}

// Each round of a full measurement has a plain copy and a blocking save too.
void measure_saves(Trial& trial, State& state, const StepFunction& run_step, bool is_full) {
  const double mean_us = trial.measure_mean_us(run_step);
  trial.record_metric("mean_us", mean_us);
  const Buffer source(is_full ? state.get_words().size() : 1);
  state.get_contents().write_words(source.get_words());
  std::map<std::string, std::vector<double>> samples;
  std::vector<double> step_times_us;
  const auto measure = [&](const char* name, const auto& operation) { samples[name].push_back(measure_ms(operation)); };
  for (int index = 0; index < kSaveCount; ++index) {
    MPI_Request request = MPI_REQUEST_NULL;
    if (is_full) measure("memcpy_ms", [&] { std::ranges::copy(source.get_words(), state.get_words().begin()); });
    state.write_contents(trial, 2 * index);
    measure("stall_ms", [&] { MPIX_Checkpoint_isave(2 * index, &request); });
    const auto first_step = std::ssize(step_times_us);
    measure("background_ms", [&] { run_steps_during(request, trial, run_step, step_times_us); });
    const double delay_us = std::accumulate(step_times_us.begin() + first_step, step_times_us.end(), 0.0,
                                            [&](double sum_us, double step_us) { return sum_us + step_us - mean_us; });
    samples["step_delay_ms"].push_back(delay_us / 1e3);
    if (is_full) {
      state.write_contents(trial, 2 * index + 1);
      measure("save_ms", [&] { MPIX_Checkpoint_save(2 * index + 1); });
    }
    std::ranges::fill(state.get_words(), 0.0);
    measure("restore_ms", State::restore_checkpoint);
    trial.add_errors(state.get_contents().count_mismatches(state.get_words()));
  }
  for (auto& [name, values] : samples) trial.record_metric(name, compute_quantile(values, 0.5));
  trial.record_metric("saving_mean_us", std::reduce(step_times_us.begin(), step_times_us.end()) / step_times_us.size());
  MPI_Allreduce(MPI_IN_PLACE, step_times_us.data(), step_times_us.size(), MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  trial.record_metric("saving_p99_us", compute_quantile(step_times_us, 0.99));
}

template <bool kIsFull>
void run_checkpoint(Trial& trial) {
  State state(trial);
  use_halo_step(trial, [&](const StepFunction& run_step) { measure_saves(trial, state, run_step, kIsFull); });
}

// Rank 0 both crashes and reports, so the two times come from one host's clock.
[[noreturn]] void save_and_crash(const Trial& trial, const State& state, const StepFunction& run_step) {
  constexpr int kCrashStep = 10;
  state.get_contents().write_words(state.get_words());
  MPIX_Checkpoint_save(0);
  for (std::int64_t index = 0;; ++index) {
    run_step({index, trial.get_seed(), false});
    if (trial.get_rank() != 0 || index != kCrashStep) continue;
    std::ofstream(kCrashTimePath) << std::fixed << get_time_s();
    std::raise(SIGKILL);
  }
}

void run_recovery(Trial& trial) {
  const State state(trial);
  use_halo_step(trial, [&](const StepFunction& run_step) {
    if (!State::restore_checkpoint()) save_and_crash(trial, state, run_step);
    run_step({0, trial.get_seed(), false});
    const double resume_s = get_time_s();
    trial.add_errors(state.get_contents().count_mismatches(state.get_words()));
    if (trial.get_rank() != 0) return;
    double crash_s = 0;
    trial.add_errors(!(std::ifstream(kCrashTimePath) >> crash_s));
    std::filesystem::remove(kCrashTimePath);
    trial.record_metric("recovery_ms", 1e3 * (resume_s - crash_s));
  });
}

}  // namespace

CaseTable get_checkpoint_cases() {
  return {{"checkpoint", run_checkpoint<true>}, {"save", run_checkpoint<false>}, {"recovery", run_recovery}};
}

}  // namespace benchmarks
#else
benchmarks::CaseTable benchmarks::get_checkpoint_cases() { return {}; }
#endif
