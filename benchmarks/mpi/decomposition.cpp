#include "decomposition.h"

#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "common/payload.h"

namespace benchmarks {
namespace {

// A sum of seeded waves a few tiles long, so that land forms coasts and islands rather than scattered tiles.
double compute_elevation(int column, int row, std::uint64_t seed) {
  constexpr int kWaveCount = 4;
  double elevation = 0;
  for (int wave = 0; wave < kWaveCount; ++wave) {
    const auto draw = [&](int index) { return compute_hash(seed, 3 * wave + index) * 0x1p-63 - 1; };
    elevation += std::sin(draw(0) * column + draw(1) * row + 3 * draw(2));
  }
  return elevation;
}

// Returns the row-major indices of the `rank_count` lowest tiles, in ascending order.
std::vector<int> list_sea_tiles(int column_count, int row_count, int rank_count, std::uint64_t seed) {
  std::vector<int> tiles(column_count * row_count);
  std::iota(tiles.begin(), tiles.end(), 0);
  std::ranges::stable_sort(tiles, {},
                           [&](int tile) { return compute_elevation(tile % column_count, tile / column_count, seed); });
  tiles.resize(rank_count);
  std::ranges::sort(tiles);
  return tiles;
}

int draw_width(const DomainShape& shape, int axis, int index, std::uint64_t seed) {
  return shape.minimum_width + compute_hash(~seed, 2 * index + axis) % (shape.maximum_width - shape.minimum_width + 1);
}

}  // namespace

Tile find_tile(const DomainShape& shape, int rank, int rank_count, std::uint64_t seed) {
  const double tile_count = rank_count / (1 - shape.land_fraction);
  const int row_count = std::sqrt(tile_count);
  const int column_count = std::ceil(tile_count / row_count);
  const std::vector<int> sea_tiles = list_sea_tiles(column_count, row_count, rank_count, seed);
  const std::array position = {sea_tiles[rank] % column_count, sea_tiles[rank] / column_count};
  Tile tile{};
  for (int axis = 0; axis < 2; ++axis) {
    for (int index = 0; index < position[axis]; ++index) tile.origin[axis] += draw_width(shape, axis, index, seed);
    tile.extents[axis] = draw_width(shape, axis, position[axis], seed);
  }
  for (int direction = 0; direction < kDirectionCount; ++direction) {
    const int column = position[0] + kDirections[direction][0];
    const auto neighbor =
        std::ranges::find(sea_tiles, (position[1] + kDirections[direction][1]) * column_count + column);
    const bool is_sea = column >= 0 && column < column_count && neighbor != sea_tiles.end();
    tile.neighbors[direction] = is_sea ? static_cast<int>(neighbor - sea_tiles.begin()) : MPI_PROC_NULL;
  }
  return tile;
}

}  // namespace benchmarks
