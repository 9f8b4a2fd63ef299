// Cuts a horizontal domain into one tile per rank, with seeded row and column widths and land tiles left out.
#pragma once

#include <array>
#include <cstdint>

namespace benchmarks {

// The four sides come first. Directions 2k and 2k + 1 are opposite.
constexpr int kSideCount = 4;
constexpr int kDirectionCount = 8;
constexpr std::array<std::array<int, 2>, kDirectionCount> kDirections = {
    {{-1, 0}, {1, 0}, {0, -1}, {0, 1}, {-1, -1}, {1, 1}, {-1, 1}, {1, -1}}};

struct DomainShape {
  int minimum_width;
  int maximum_width;
  // At least this fraction of the tiles is land, and has no rank.
  double land_fraction;
};

struct Tile {
  std::array<int, 2> origin;
  std::array<int, 2> extents;
  // MPI_PROC_NULL towards land or the edge of the domain.
  std::array<int, kDirectionCount> neighbors;
};

// Every rank derives the same decomposition from `seed`. Cost: O(rank_count log rank_count).
Tile find_tile(const DomainShape& shape, int rank, int rank_count, std::uint64_t seed);

}  // namespace benchmarks
