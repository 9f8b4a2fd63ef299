// Compares the scheme with exact solutions of dc/dt + u . grad c = K laplacian c in the unit cube.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "single_block.h"

namespace coastal {
namespace {

constexpr double kPi = std::numbers::pi;

struct Problem {
  std::function<double(double x, double y)> compute_streamfunction;
  std::function<double(double x, double y, double z, double time)> compute_solution;
  double diffusivity;
  double end_time;
};

Flow create_flow(const Problem& problem, const Block& block) {
  const Triple& grid = block.grid;
  const double volume = 1.0 / static_cast<double>(compute_product(grid));
  Flow flow(block, [&](int x, int y) {
    const double streamfunction = problem.compute_streamfunction(1.0 * x / grid[kX], 1.0 * y / grid[kY]);
    Column column{{streamfunction / grid[kZ], 0, 0}, 0, {}, volume};
    for (const Axis axis : kAxes) column.conductance[axis] = problem.diffusivity * volume * grid[axis] * grid[axis];
    if (y == 0 || y == grid[kY]) column.conductance[kY] = 0;
    return column;
  });
  flow.set_forcing({{1, 0, 0}, 0});
  return flow;
}

Tracers sample_solution(const Problem& problem, const Triple& grid, double time) {
  Tracers tracers(create_whole_block(grid), 1);
  for (int y = 0; y < grid[kY]; ++y) {
    for (int z = 0; z < grid[kZ]; ++z) {
      for (int x = 0; x < grid[kX]; ++x) {
        tracers.get_row(0, y, z)[x] =
            problem.compute_solution((x + 0.5) / grid[kX], (y + 0.5) / grid[kY], (z + 0.5) / grid[kZ], time);
      }
    }
  }
  return tracers;
}

// The largest error at the end time, relative to the largest exact value.
double compute_error(const Problem& problem, const Triple& grid) {
  Tracers tracers = sample_solution(problem, grid, 0);
  const Flow flow = create_flow(problem, tracers.block);
  const int step_count = static_cast<int>(problem.end_time * compute_max_exchange_rate(flow, tracers.block)) + 1;
  for (int step = 0; step < step_count; ++step) advance_periodic_block(flow, problem.end_time / step_count, tracers);

  const Array expected = sample_solution(problem, grid, problem.end_time).values;
  double error = 0;
  for (std::size_t index = 0; index < expected.size(); ++index) {
    error = std::max(error, std::abs(tracers.values[index] - expected[index]));
  }
  return error / *std::max_element(expected.begin(), expected.end());
}

void expect_second_order(const Problem& problem, const Triple& coarse_grid, const Triple& fine_grid) {
  const double fine_error = compute_error(problem, fine_grid);
  EXPECT_LT(fine_error, 0.02);
  EXPECT_NEAR(std::log2(compute_error(problem, coarse_grid) / fine_error), 2, 0.15);
}

TEST(KnownSolutionTest, TravellingDecayingWaveConvergesWithSecondOrder) {
  constexpr double kDiffusivity = 0.07;
  const auto compute_solution = [](double x, double y, double z, double time) {
    return std::sin(2 * kPi * (x - time)) * std::cos(kPi * y) * std::cos(kPi * z) *
           std::exp(-6 * kPi * kPi * kDiffusivity * time);
  };
  expect_second_order({[](double, double y) { return y; }, compute_solution, kDiffusivity, 0.2}, {19, 12, 8},
                      {38, 24, 16});
}

TEST(KnownSolutionTest, GaussianInSolidBodyRotationConvergesWithSecondOrder) {
  constexpr double kDiffusivity = 0.004;
  constexpr double kAngularVelocity = 0.5;
  const auto compute_streamfunction = [](double x, double y) {
    return -kAngularVelocity / 2 * ((x - 0.5) * (x - 0.5) + (y - 0.5) * (y - 0.5));
  };
  const auto compute_solution = [](double x, double y, double, double time) {
    const double variance = 0.002 + 2 * kDiffusivity * time;
    const double angle = kAngularVelocity * time;
    const double distance = std::hypot(x - 0.5 - 0.12 * std::cos(angle), y - 0.5 - 0.12 * std::sin(angle));
    return std::exp(-distance * distance / (2 * variance)) / variance;
  };
  expect_second_order({compute_streamfunction, compute_solution, kDiffusivity, 0.5}, {64, 64, 1}, {128, 128, 1});
}

}  // namespace
}  // namespace coastal
