// How much an MPI library slows the program's own code: fixed work between halo steps, against the same work before
// MPI_Init. The work stays in the first-level cache and uses the compiler's default instructions, SSE2 on x86-64.
#include "interference.h"

#include <array>
#include <numeric>

#include "cases.h"
#include "halo.h"

namespace benchmarks {
namespace {

constexpr int kCellCount = 1024;
constexpr int kSweepCount = 2000;
constexpr int kReferenceSampleCount = 200;

double reference_median_us = 0;
double reference_mean_us = 0;
double reference_result = 0;

using Row = std::array<double, kCellCount>;

[[gnu::noinline]] void diffuse(const Row& input, Row& output) {
  constexpr double kRate = 0.2;
  for (int cell = 1; cell < kCellCount - 1; ++cell) {
    output[cell] = input[cell] + kRate * (input[cell - 1] - 2 * input[cell] + input[cell + 1]);
  }
}

// Appends the wall time of the work to `times_us`, and returns a result that depends on all of it.
[[gnu::noinline]] double time_work(std::vector<double>& times_us) {
  const double start_s = get_time_s();
  alignas(64) std::array<Row, 2> rows;
  for (int cell = 0; cell < kCellCount; ++cell) rows[0][cell] = rows[1][cell] = 1 + cell % 7;
  for (int sweep = 0; sweep < kSweepCount; ++sweep) diffuse(rows[sweep % 2], rows[1 - sweep % 2]);
  const double result = std::accumulate(rows[0].begin(), rows[0].end(), 0.0);
  // Growing the vector comes last, since memmove may clear the upper halves.
  times_us.push_back(1e6 * (get_time_s() - start_s));
  return result;
}

double compute_mean(const std::vector<double>& samples) {
  return std::accumulate(samples.begin(), samples.end(), 0.0) / samples.size();
}

void record_median_rank(Trial& trial, const std::string& name, double value) {
  std::vector<double> values(trial.get_rank_count());
  MPI_Allgather(&value, 1, MPI_DOUBLE, values.data(), 1, MPI_DOUBLE, MPI_COMM_WORLD);
  trial.record_metric(name, compute_quantile(values, 0.5));
}

void run_interference(Trial& trial) {
  std::vector<double> times_us;
  use_halo_step(trial, [&](const StepFunction& run_step) {
    trial.measure_mean_us([&](const Step& step) {
      run_step(step);
      trial.add_errors(time_work(times_us) != reference_result);
    });
  });
  const double median_us = compute_quantile(times_us, 0.5);
  record_median_rank(trial, "reference_us", reference_median_us);
  record_median_rank(trial, "work_us", median_us);
  record_median_rank(trial, "work_percent", 100 * median_us / reference_median_us);
  record_median_rank(trial, "mean_work_percent", 100 * compute_mean(times_us) / reference_mean_us);
}

}  // namespace

void measure_interference_reference() {
  std::vector<double> times_us;
  for (int index = 0; index < kReferenceSampleCount; ++index) reference_result = time_work(times_us);
  reference_median_us = compute_quantile(times_us, 0.5);
  reference_mean_us = compute_mean(times_us);
}

CaseTable get_interference_cases() { return {{std::string(kInterferenceCaseName), run_interference}}; }

}  // namespace benchmarks
