// A rank's part of a field that a linear stencil advances in arithmetic modulo 2^64.
//
// Invariant: cell (x, y, z) holds amplitude(z) * a^x * b^y * growth^step, for seeded odd a and b. That function is an
// eigenfunction of the stencil, so every cell has a known, pseudo-random value at every step. The stencil is invertible
// (its center weight is odd and the others are even), so a wrong ghost cell in any step leaves a wrong cell at the end.
#pragma once

#include <cstdint>
#include <vector>

#include "decomposition.h"

namespace benchmarks {

// A horizontal rectangle through all levels. Indices count from the ghost layer.
struct Region {
  std::array<int, 2> starts;
  std::array<int, 2> extents;
};

class Field {
 public:
  // `direction_count` is kSideCount for a five-point stencil, or kDirectionCount for a nine-point one.
  Field(const Tile& tile, int level_count, int direction_count, std::uint64_t seed);

  const Tile& get_tile() const { return tile_; }
  int get_level_count() const { return level_count_; }
  int get_direction_count() const { return direction_count_; }
  std::uint64_t get_growth() const { return growth_; }
  // Changes with every step. The array has one ghost layer in x and y, and x is contiguous.
  std::uint64_t* get_cells() { return cells_.data(); }

  Region get_boundary(int direction) const;
  Region get_ghosts(int direction) const;

  template <typename Visitor>
  void visit_cells(const Region& region, Visitor visit) const {
    for (int level = 0; level < level_count_; ++level) {
      for (int y = region.starts[1]; y < region.starts[1] + region.extents[1]; ++y) {
        const int first = get_index(region.starts[0], y, level);
        for (int index = first; index < first + region.extents[0]; ++index) visit(index);
      }
    }
  }

  // Needs current ghost cells from the neighbors, and advances those towards land as a boundary condition.
  void advance_step();
  std::uint64_t compute_sum() const;
  std::int64_t count_mismatches() const;

 private:
  int get_index(int x, int y, int level) const {
    return (level * (tile_.extents[1] + 2) + y) * (tile_.extents[0] + 2) + x;
  }
  Region get_interior() const { return {{1, 1}, tile_.extents}; }
  std::vector<std::uint64_t> compute_solution() const;
  template <int kUsedDirectionCount>
  void apply_stencil();

  Tile tile_;
  int level_count_;
  int direction_count_;
  std::uint64_t seed_;
  std::array<std::uint64_t, 2> bases_;
  std::uint64_t growth_ = 1;
  std::uint64_t step_count_ = 0;
  std::vector<std::uint64_t> cells_;
  std::vector<std::uint64_t> next_cells_;
};

}  // namespace benchmarks
