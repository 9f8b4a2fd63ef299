// Computes the checksum of `coastal_model` with one field on one machine, without MPI and with a kernel of its own.
//
// Usage: reference_forecast X Y Z STEPS TILE_SIZE PASS_STEPS STRIP_WIDTH
//
// The model's step is limited by memory bandwidth. Here a tile has a halo of PASS_STEPS columns and advances that many
// steps in one pass over its memory, in strips that are skewed by one column per step in x and y. It shares the
// geometry, the initial state, the time step rule and the hash with the model. Needs AVX-512, OpenMP and Z % 8 == 0:
//   g++ -std=c++20 -O3 -march=x86-64-v4 -ffp-contract=off -fopenmp -I examples/coastal_model reference_forecast.cpp
#include <immintrin.h>
#include <omp.h>

#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <memory>

#include "coast.cpp"
#include "diagnostics.cpp"
#include "flow.cpp"
#include "grid.cpp"
#include "transport.cpp"

namespace coastal {
namespace {

using Vector = __m512d;

struct Step {
  double duration_s;
  Forcing forcing;
};

// `create_column` has a cache that is not thread-safe.
std::vector<Column, ArrayAllocator<Column>> create_columns(const Triple& grid) {
  std::vector<Column, ArrayAllocator<Column>> columns;
  columns.reserve(std::size_t(grid[kX]) * (grid[kY] + 1));
  for (int y = 0; y <= grid[kY]; ++y) {
    for (int x = 0; x < grid[kX]; ++x) columns.push_back(create_column(grid, x, y));
  }
  return columns;
}

struct Geometry {
  int wrap_x(int x) const { return (x + grid[kX]) % grid[kX]; }
  const Column& get_column(int x, int y) const { return columns[std::size_t(y) * grid[kX] + wrap_x(x)]; }

  Triple grid;
  std::vector<Column, ArrayAllocator<Column>> columns = create_columns(grid);
};

// The rates change by a few percent in 25 steps, so between full scans only the blocks near the maximum are evaluated.
std::vector<Step> compute_steps(const Geometry& geometry, int step_count) {
  const Triple dims = {geometry.grid[kX] / 64, geometry.grid[kY] / 64, 1};
  std::vector<Block> blocks;
  std::vector<Flow> flows;
  for (int index = 0; index < dims[kX] * dims[kY]; ++index) {
    blocks.push_back(create_block(geometry.grid, dims, {index % dims[kX], index / dims[kX], 0}));
    flows.emplace_back(blocks.back(), [&](int x, int y) { return geometry.get_column(x, y); });
  }
  std::vector<double> rates(blocks.size());
  std::vector<Step> steps;
  double time_s = 0;
  double threshold = 0;
  for (int step = 0; step < step_count; ++step) {
    const Forcing forcing = compute_forcing(time_s);
    const bool is_full_scan = step % 25 == 0;
    double max_rate = 0;
#pragma omp parallel for schedule(static, 1) reduction(max : max_rate)
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (!is_full_scan && rates[index] < threshold) continue;
      flows[index].set_forcing(forcing);
      const double rate = compute_max_exchange_rate(flows[index], blocks[index]);
      if (is_full_scan) rates[index] = rate;
      max_rate = std::max(max_rate, rate);
    }
    if (is_full_scan) threshold = 0.7 * max_rate;
    steps.push_back({0.9 / max_rate, forcing});
    time_s += steps.back().duration_s;
  }
  return steps;
}

// Exact, and run by the multipliers, which are less busy than the adders.
Vector add_on_multiplier(Vector first, Vector second) {
  Vector one = _mm512_set1_pd(1);
  asm("" : "+v"(one));
  return _mm512_fmadd_pd(first, one, second);
}

Vector limit_conductances(Vector half_transport, Vector half_conductance) {
  constexpr int kMaxMagnitude = 0b1011;
  return add_on_multiplier(half_conductance, _mm512_range_pd(half_conductance, half_transport, kMaxMagnitude));
}

Vector compute_fluxes(Vector half_transport, Vector conductance, Vector lower, Vector upper) {
  return half_transport * add_on_multiplier(lower, upper) - conductance * (upper - lower);
}

double compute_half_curl(const Forcing& forcing, const Column& positive, const Column& negative) {
  double sum = 0;
  for (int mode = 0; mode < kModeCount; ++mode) {
    sum += forcing.mode_amplitudes[mode] / 2 * (positive.streamfunction[mode] - negative.streamfunction[mode]);
  }
  return sum;
}

// The lower x face of `column`.
struct XFace {
  XFace(const Forcing& forcing, const Column& column, const Column& next_in_y)
      : half_transport(_mm512_set1_pd(compute_half_curl(forcing, next_in_y, column))),
        conductance(limit_conductances(half_transport, _mm512_set1_pd(column.conductance[kX] / 2))) {}
  Vector compute(Vector lower, Vector upper) const { return compute_fluxes(half_transport, conductance, lower, upper); }

  Vector half_transport;
  Vector conductance;
};

// The lower y face of `column`.
struct YFace {
  YFace(const Forcing& forcing, const Column& column, const Column& next_in_x)
      : half_transport(_mm512_set1_pd(compute_half_curl(forcing, column, next_in_x))),
        half_overturning(_mm512_set1_pd(forcing.overturning_amplitude / 2 * column.overturning)),
        half_conductance(_mm512_set1_pd(column.conductance[kY] / 2)) {}
  Vector compute(Vector shear, Vector lower, Vector upper) const {
    const Vector transport = shear * half_overturning + half_transport;
    return compute_fluxes(transport, limit_conductances(transport, half_conductance), lower, upper);
  }

  Vector half_transport;
  Vector half_overturning;
  Vector half_conductance;
};

struct Workspace {
  Array x_fluxes;  // By step and y: the lower x face of the next strip.
  Array y_fluxes;  // By step and x in the strip.
};

// Values are in the order (y, x, z). Rows outside the grid stay zero.
class Tile {
 public:
  Tile(const Geometry& geometry, const Block& block, int halo)
      : geometry_(geometry),
        block_(block),
        halo_(halo),
        width_(block.size[kX] + 2 * halo),
        height_(block.size[kY] + 2 * halo),
        depth_(block.grid[kZ]),
        values_(std::size_t(width_) * (height_ + 2) * depth_),
        columns_(std::size_t(width_) * height_) {
    for (int y = 0; y < height_; ++y) {
      const int global_y = block.offset[kY] + y - halo;
      if (global_y < 0 || global_y > block.grid[kY]) continue;
      for (int x = 0; x < width_; ++x)
        columns_[y * width_ + x] = geometry.get_column(block.offset[kX] + x - halo, global_y);
    }
    const auto get_profile = [&](int z) {
      const double height = static_cast<double>(z) / depth_;
      return 4 * height * (height - 1);
    };
    for (int z = 0; z < depth_; ++z) {
      upper_profile_.push_back(get_profile(z + 1));
      shear_.push_back(get_profile(z + 1) - get_profile(z));
    }
  }

  const Block& get_block() const { return block_; }
  double* get_global_values(int x, int y) {
    return get_values(x - block_.offset[kX] + halo_, y - block_.offset[kY] + halo_);
  }

  template <typename Function>
  void fill_halo(Function find_values) {
    for (int y = 0; y < height_; ++y) {
      const int global_y = block_.offset[kY] + y - halo_;
      if (global_y < 0 || global_y >= block_.grid[kY]) continue;
      for (int x = 0; x < width_; ++x) {
        if (x == halo_ && y >= halo_ && y < height_ - halo_) x = width_ - halo_;
        const double* source = find_values(geometry_.wrap_x(block_.offset[kX] + x - halo_), global_y);
        for (int z = 0; z < depth_; z += 8) _mm512_stream_pd(get_values(x, y) + z, _mm512_load_pd(source + z));
      }
    }
    _mm_sfence();
  }

  void advance(const Step* steps, int step_count, int strip_width, Workspace& workspace) {
    workspace.x_fluxes.resize(std::size_t(halo_) * (height_ + halo_ + 1) * depth_);
    workspace.y_fluxes.resize(std::size_t(halo_) * strip_width * depth_);
    for (int strip_x = 0; strip_x < width_; strip_x += strip_width) {
      for (int front_y = 1; front_y < height_; ++front_y) {
        for (int level = 0; level < step_count; ++level) {
          const int first_x = std::max(strip_x - level, level + 1);
          const int end_x = std::min(strip_x + strip_width - level, width_ - 1 - level);
          const int first_y = std::max(level + 1, halo_ - block_.offset[kY]);
          const int end_y = std::min(height_ - 1 - level, block_.grid[kY] + halo_ - block_.offset[kY]);
          const int y = front_y - level;
          if (first_x >= end_x || y < first_y || y >= end_y) continue;
          double* x_fluxes = &workspace.x_fluxes[(std::size_t(front_y) * halo_ + level) * depth_];
          double* y_fluxes = &workspace.y_fluxes[std::size_t(level) * strip_width * depth_];
          if (first_x == level + 1) store_x_fluxes(steps[level].forcing, first_x, y, x_fluxes);
          // Each level prefetches its share of what the next front reads from main memory.
          const int share = ((strip_width + halo_) * depth_ / 8 + step_count - 1) / step_count;
          const double* upcoming = get_values(std::max(strip_x - halo_ + 1, 0), front_y + 2) + level * share * 8;
          const int line_count = (share + end_x - first_x - 1) / (end_x - first_x);
          for (int x = first_x; x < end_x; ++x, y_fluxes += depth_) {
            for (int line = 0; line < line_count; ++line, upcoming += 8) __builtin_prefetch(upcoming, 1, 2);
            for (int z = (x - first_x) * 8; z < depth_; z += (end_x - first_x) * 8)
              __builtin_prefetch(x_fluxes + depth_ + z, 1, 2);
            if (level == 0) __builtin_prefetch(&get_column(x, y) + 2 * width_);
            if (y == first_y) store_y_fluxes(steps[level].forcing, x, y, y_fluxes);
            update_column(steps[level], x, y, x_fluxes, y_fluxes);
          }
        }
      }
    }
  }

 private:
  double* get_values(int x, int y) { return &values_[(std::size_t(y) * width_ + x) * depth_]; }
  const Column& get_column(int x, int y) const { return columns_[y * width_ + x]; }

  void store_x_fluxes(const Forcing& forcing, int x, int y, double* fluxes) {
    const XFace face(forcing, get_column(x, y), get_column(x, y + 1));
    for (int z = 0; z < depth_; z += 8) {
      _mm512_store_pd(fluxes + z,
                      face.compute(_mm512_load_pd(get_values(x - 1, y) + z), _mm512_load_pd(get_values(x, y) + z)));
    }
  }

  void store_y_fluxes(const Forcing& forcing, int x, int y, double* fluxes) {
    const YFace face(forcing, get_column(x, y), get_column(x + 1, y));
    for (int z = 0; z < depth_; z += 8) {
      _mm512_store_pd(fluxes + z, face.compute(_mm512_load_pd(&shear_[z]), _mm512_load_pd(get_values(x, y - 1) + z),
                                               _mm512_load_pd(get_values(x, y) + z)));
    }
  }

  // Replaces the lower fluxes with the upper ones.
  void update_column(const Step& step, int x, int y, double* x_fluxes, double* y_fluxes) {
    const Column& column = get_column(x, y);
    const XFace x_face(step.forcing, get_column(x + 1, y), get_column(x + 1, y + 1));
    const YFace y_face(step.forcing, get_column(x, y + 1), get_column(x + 1, y + 1));
    const Vector half_overturning = _mm512_set1_pd(step.forcing.overturning_amplitude / 2 *
                                                   (column.overturning - get_column(x, y + 1).overturning));
    const Vector z_conductance = _mm512_set1_pd(column.conductance[kZ] / 2);
    const Vector factor = _mm512_set1_pd(step.duration_s * (1 / column.cell_volume));
    double* values = get_values(x, y);
    const double* next_in_x = get_values(x + 1, y);
    const double* next_in_y = get_values(x, y + 1);
    const double* shear = shear_.data();
    const double* profile = upper_profile_.data();
    Vector previous_z_flux = _mm512_setzero_pd();
    const auto update_vector = [&](std::int64_t z, Vector half_conductance) {
      const Vector value = _mm512_load_pd(values + z);
      const Vector x_flux = x_face.compute(value, _mm512_load_pd(next_in_x + z));
      const Vector y_flux = y_face.compute(_mm512_load_pd(shear + z), value, _mm512_load_pd(next_in_y + z));
      const Vector transport = _mm512_load_pd(profile + z) * half_overturning;
      const Vector z_flux = compute_fluxes(transport, limit_conductances(transport, half_conductance), value,
                                           _mm512_loadu_pd(values + z + 1));
      const Vector lower_z_flux = Vector(_mm512_alignr_epi64(__m512i(z_flux), __m512i(previous_z_flux), 7));
      const Vector inflow =
          (_mm512_load_pd(x_fluxes + z) - x_flux) + (_mm512_load_pd(y_fluxes + z) - y_flux) + (lower_z_flux - z_flux);
      _mm512_store_pd(values + z, value + factor * inflow);
      _mm512_store_pd(x_fluxes + z, x_flux);
      _mm512_store_pd(y_fluxes + z, y_flux);
      previous_z_flux = z_flux;
    };
    const std::int64_t last_z = depth_ - 8;
    for (std::int64_t z = 0; z < last_z; z += 8) update_vector(z, z_conductance);
    update_vector(last_z, _mm512_maskz_mov_pd(0x7f, z_conductance));  // The surface is closed.
  }

  const Geometry& geometry_;
  const Block block_;
  const int halo_, width_, height_, depth_;
  Array values_;
  std::vector<Column, ArrayAllocator<Column>> columns_;
  Array upper_profile_, shear_;
};

// Calls `visit(tracers, column_values)` for each row of the tile, with one row's `Tracers` in the model's layout.
template <typename Function>
void visit_rows(Tile& tile, Function visit) {
  const Block& block = tile.get_block();
  Tracers row({block.grid, block.offset, {block.size[kX], 1, block.size[kZ]}}, 1);
  for (int y = 0; y < block.size[kY]; ++y) {
    row.block.offset[kY] = block.offset[kY] + y;
    visit(row, tile.get_global_values(block.offset[kX], row.block.offset[kY]));
  }
}

void transpose_values(const double* source, int row_count, int column_count, double* destination) {
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < column_count; ++column)
      destination[column * row_count + row] = source[row * column_count + column];
  }
}

void run_forecast(const Triple& grid, int step_count, int tile_size, int pass_steps, int strip_width) {
  const double start_s = omp_get_wtime();
  const Geometry geometry{grid};
  const std::vector<Step> steps = compute_steps(geometry, step_count);
  std::fprintf(stderr, "%.0f s: time steps computed\n", omp_get_wtime() - start_s);
  const Triple dims = {grid[kX] / tile_size, grid[kY] / tile_size, 1};
  std::vector<std::unique_ptr<Tile>> tiles(dims[kX] * dims[kY]);
#pragma omp parallel for schedule(dynamic)
  for (int index = 0; index < std::ssize(tiles); ++index) {
    tiles[index] =
        std::make_unique<Tile>(geometry, create_block(grid, dims, {index % dims[kX], index / dims[kX], 0}), pass_steps);
    visit_rows(*tiles[index], [&](Tracers& row, double* values) {
#pragma omp critical
      initialize_tracers(row);
      transpose_values(row.values.data(), grid[kZ], tile_size, values);
    });
  }
  const auto find_values = [&](int x, int y) {
    return tiles[y / tile_size * dims[kX] + x / tile_size]->get_global_values(x, y);
  };
  std::vector<Workspace> workspaces(omp_get_max_threads());
  for (int step = 0; step < step_count; step += pass_steps) {
    const double pass_start_s = omp_get_wtime();
#pragma omp parallel for schedule(dynamic)
    for (auto& tile : tiles) tile->fill_halo(find_values);
    const double halo_end_s = omp_get_wtime();
#pragma omp parallel for schedule(dynamic)
    for (auto& tile : tiles)
      tile->advance(&steps[step], std::min(pass_steps, step_count - step), strip_width,
                    workspaces[omp_get_thread_num()]);
    std::fprintf(stderr, "%.0f s: from step %d, %.1f ms per step, of which %.1f for halos\n", omp_get_wtime() - start_s,
                 step, (omp_get_wtime() - pass_start_s) * 1e3 / pass_steps,
                 (halo_end_s - pass_start_s) * 1e3 / pass_steps);
  }
  std::uint64_t checksum = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : checksum)
  for (auto& tile : tiles) {
    visit_rows(*tile, [&](Tracers& row, double* values) {
      transpose_values(values, tile_size, grid[kZ], row.values.data());
      checksum += compute_checksum(row);
    });
  }
  std::printf("steps=%d checksum=%016" PRIx64 "\n", step_count, checksum);
}

}  // namespace
}  // namespace coastal

int main(int argument_count, char** arguments) {
  if (argument_count != 8) return std::fputs("usage: X Y Z STEPS TILE_SIZE PASS_STEPS STRIP_WIDTH\n", stderr), 2;
  const auto get_number = [&](int index) { return std::atoi(arguments[index]); };
  coastal::run_forecast({get_number(1), get_number(2), get_number(3)}, get_number(4), get_number(5), get_number(6),
                        get_number(7));
}
