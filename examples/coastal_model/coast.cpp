#include "coast.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace coastal {
namespace {

// Horizontal positions are in km; everything else is in SI units.
constexpr double kMetresPerKm = 1000;
constexpr double kLengthKm = 256;
constexpr double kWidthKm = 128;
constexpr double kShoreDepthM = 20;
constexpr double kShelfDepthM = 100;

constexpr double kCurrentTransport = 2e6;  // m^3/s
constexpr double kEddyTransport = 6e5;     // m^3/s
constexpr double kEkmanTransport = 1;      // m^2/s, per length of coast
constexpr double kMixingVelocity = 0.02;   // m/s: the horizontal diffusivity divided by the cell's length
constexpr double kAquiferMixingRatio = 0.01;

constexpr double kSecondsPerDay = 86400;
constexpr double kVerticalMixingTimeS = 40 * kSecondsPerDay;  // The squared depth divided by the diffusivity.
constexpr double kTidePeriodS = 44714;                        // M2
constexpr double kEddyPeriodS = 6 * kSecondsPerDay;
constexpr double kWindPeriodS = 3 * kSecondsPerDay;

struct Point {
  double x;
  double y;
};

constexpr Point kIslandCentre = {168, 62};
constexpr double kIslandRadiusKm = 9;

// sin(2 pi turns) by its Taylor series. The C library's result depends on its version and on the processor.
double compute_sine(double turns) {
  const double angle = 2 * std::numbers::pi * (turns - std::floor(turns + 0.5));
  double sum = 1;
  for (int order = 21; order > 1; order -= 2) sum = 1 - sum * (angle * angle / (order * (order - 1)));
  return angle * sum;
}

// Rises smoothly from 0 at position <= 0 to 1 at position >= 1.
double compute_ramp(double position) {
  const double clamped = std::clamp(position, 0.0, 1.0);
  return clamped * clamped * (3 - 2 * clamped);
}

// Falls smoothly from 1 at distance 0 to 0 at `radius`.
double compute_bump(double distance, double radius) { return 1 - compute_ramp(std::abs(distance) / radius); }

double compute_distance(Point first, Point second) {
  return std::sqrt((first.x - second.x) * (first.x - second.x) + (first.y - second.y) * (first.y - second.y));
}

// Takes fractional cell indices. The periodic image of a position gets exactly its coordinates.
Point locate_point(const Triple& grid, double x, double y) {
  const double wrapped_x = x >= 0 && x < grid[kX] ? x : std::fmod(x + grid[kX], grid[kX]);
  return {wrapped_x / grid[kX] * kLengthKm, y / grid[kY] * kWidthKm};
}

double compute_shore_y(double x) {
  const double turns = x / kLengthKm;
  const double bay = 16 * compute_bump(x - 44, 18);
  const double headland = 20 * compute_bump(x - 96, 22);
  return 22 + 6 * compute_sine(turns) + 3 * compute_sine(5 * turns + 0.2) + headland - bay;
}

// A block has few distinct values of x, and their sines would dominate its set-up.
double get_cached_shore_y(double x) {
  constexpr int kIndexBitCount = 12;
  static std::vector<Point> cache(1 << kIndexBitCount, {-1, 0});
  Point& entry = cache[(std::bit_cast<std::uint64_t>(x) >> 24) * 0x9e3779b97f4a7c15 >> (64 - kIndexBitCount)];
  if (entry.x != x) entry = {x, compute_shore_y(x)};
  return entry.y;
}

// Runs from 0 on the mainland to 1 at the offshore wall.
double compute_offshore_fraction(Point point) {
  const double shore_y = get_cached_shore_y(point.x);
  return std::clamp((point.y - shore_y) / (kWidthKm - shore_y), 0.0, 1.0);
}

// Runs from 0 on the island to 1 in open water.
double compute_island_taper(Point point) {
  return compute_ramp((compute_distance(point, kIslandCentre) - kIslandRadiusKm) / 20);
}

double compute_depth(const Triple& grid, int x, int y) {
  return kShoreDepthM + (kShelfDepthM - kShoreDepthM) * compute_offshore_fraction(locate_point(grid, x + 0.5, y + 0.5));
}

// The alongshore current, and the two phases of a train of eddies. Each is constant on land and on the offshore wall.
std::array<double, kModeCount> compute_streamfunction(Point point) {
  const auto compute_modes = [](Point position) {
    const double fraction = compute_offshore_fraction(position);
    const double eddy = kEddyTransport * compute_bump(fraction - 0.5, 0.5);
    const double turns = 3 * position.x / kLengthKm;
    return std::array{kCurrentTransport * compute_ramp(fraction), eddy * compute_sine(turns),
                      eddy * compute_sine(turns + 0.25)};
  };
  static const std::array island_modes = compute_modes(kIslandCentre);
  const double taper = compute_island_taper(point);
  std::array modes = compute_modes(point);
  for (int mode = 0; mode < kModeCount; ++mode) modes[mode] = taper * modes[mode] + (1 - taper) * island_modes[mode];
  return modes;
}

double compute_ekman_transport(Point point) {
  const double fraction = compute_offshore_fraction(point);
  return kEkmanTransport * compute_ramp(fraction / 0.15) * compute_ramp((1 - fraction) / 0.3) *
         compute_island_taper(point);
}

Column create_column(const Triple& grid, int x, int y) {
  const double length = kMetresPerKm * kLengthKm / grid[kX];
  const double width = kMetresPerKm * kWidthKm / grid[kY];
  const double depth = compute_depth(grid, x, y);
  const bool is_aquifer = is_land(grid, x, y);
  const auto compute_conductance = [&](int other_x, int other_y, double face_length) {
    const double face_area = face_length * std::min(depth, compute_depth(grid, other_x, other_y)) / grid[kZ];
    return kMixingVelocity * face_area * (is_aquifer || is_land(grid, other_x, other_y) ? kAquiferMixingRatio : 1);
  };

  Column column{compute_streamfunction(locate_point(grid, x, y)), 0, {}, length * width * depth / grid[kZ]};
  for (double& mode : column.streamfunction) mode /= grid[kZ];
  column.conductance[kX] = compute_conductance(x - 1, y, width);
  column.conductance[kZ] = column.cell_volume * grid[kZ] * grid[kZ] / kVerticalMixingTimeS;
  if (y == 0 || y == grid[kY]) return column;
  column.conductance[kY] = compute_conductance(x, y - 1, length);
  if (is_aquifer || is_land(grid, x, y - 1)) return column;
  column.overturning = length * compute_ekman_transport(locate_point(grid, x + 0.5, y));
  return column;
}

// The pollution of a column, from 0 to 1.
double compute_pollution(Point point, int field) {
  const double shift_turns = 0.38 * field;
  const Point spill_centre = {128 - 88 * compute_sine(shift_turns + 0.25), 70};
  const double runoff = compute_bump(compute_offshore_fraction(point), 0.45);
  const double spill = compute_bump(compute_distance(point, spill_centre), 30);
  const double background = 0.06 + 0.04 * compute_sine(point.x / kLengthKm + point.y / kWidthKm + shift_turns);
  return background + 0.9 * std::max(runoff, spill);
}

}  // namespace

// With all four corners on one land mass, a column has one streamfunction value and so no flow through any face.
bool is_land(const Triple& grid, int x, int y) {
  const std::array corners = {locate_point(grid, x, y + 1), locate_point(grid, x + 1, y + 1), locate_point(grid, x, y),
                              locate_point(grid, x + 1, y)};
  const auto are_corners_zero = [&](double (*compute_value)(Point)) {
    return std::all_of(corners.begin(), corners.end(), [&](Point corner) { return compute_value(corner) == 0; });
  };
  return are_corners_zero(compute_offshore_fraction) || are_corners_zero(compute_island_taper);
}

Flow create_coastal_flow(const Block& block) {
  return {block, [&](int x, int y) { return create_column(block.grid, x, y); }};
}

Forcing compute_forcing(double time_s) {
  const double eddy_turns = time_s / kEddyPeriodS;
  return {{1 + 0.6 * compute_sine(time_s / kTidePeriodS), compute_sine(eddy_turns + 0.25), -compute_sine(eddy_turns)},
          1 + 0.5 * compute_sine(time_s / kWindPeriodS)};
}

void initialize_tracers(Tracers& tracers) {
  const auto& [grid, offset, size] = tracers.block;
  std::vector<double> pollution(size[kX]);
  for (int field = 0; field < tracers.field_count; ++field) {
    for (int y = 0; y < size[kY]; ++y) {
      for (int x = 0; x < size[kX]; ++x) {
        pollution[x] = compute_pollution(locate_point(grid, offset[kX] + x + 0.5, offset[kY] + y + 0.5), field);
      }
      for (int z = 0; z < size[kZ]; ++z) {
        const double height = (offset[kZ] + z + 0.5) / grid[kZ];
        const double range = (kMaxConcentration - kMinConcentration) * (0.5 + 0.5 * height);
        std::transform(pollution.begin(), pollution.end(), tracers.get_row(field, y, z),
                       [&](double fraction) { return kMinConcentration + range * fraction; });
      }
    }
  }
}

}  // namespace coastal
