// The local part of reductions. The argument is the element count.

#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "datatype/exact_sum.h"
#include "datatype/operation.h"

namespace libra {
namespace {

std::vector<double> create_values(std::int64_t count) {
  std::mt19937 random(1);
  std::normal_distribution<double> distribution(10, 3);
  std::vector<double> values(count);
  for (double& value : values) value = distribution(random);
  return values;
}

void measure_operation(benchmark::State& state, OperationId operation, TypeId type_id) {
  const Datatype& type = get_predefined_type(type_id);
  const std::int64_t count = state.range(0);
  const std::vector<double> input = create_values(count * type.get_extent() / sizeof(double));
  std::vector<double> inout = input;
  for ([[maybe_unused]] const auto iteration : state) {
    get_predefined_operation(operation).apply(input.data(), inout.data(), count, type);
  }
  state.SetItemsProcessed(state.iterations() * count);
}

void measure_sum(benchmark::State& state, double (*compute_sum)(std::span<const double>)) {
  const std::vector<double> values = create_values(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) benchmark::DoNotOptimize(compute_sum(values));
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

double compute_exact_sum(std::span<const double> values) {
  ExactSum sum;
  sum.add(values);
  return sum.round_to_double();
}

double compute_rounded_sum(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

void add_counts(benchmark::internal::Benchmark* benchmark) { benchmark->Arg(1)->Arg(4096)->Arg(1 << 20); }

BENCHMARK_CAPTURE(measure_operation, sum_double, OperationId::kSum, TypeId::kDouble)->Apply(add_counts);
BENCHMARK_CAPTURE(measure_operation, max_double, OperationId::kMax, TypeId::kDouble)->Apply(add_counts);
BENCHMARK_CAPTURE(measure_operation, sum_int64, OperationId::kSum, TypeId::kInt64)->Apply(add_counts);
BENCHMARK_CAPTURE(measure_operation, maxloc_double, OperationId::kMaxLocation, TypeId::kDoubleInt)->Apply(add_counts);
BENCHMARK_CAPTURE(measure_sum, exact, compute_exact_sum)->Apply(add_counts);
BENCHMARK_CAPTURE(measure_sum, rounded, compute_rounded_sum)->Apply(add_counts);

}  // namespace
}  // namespace libra
