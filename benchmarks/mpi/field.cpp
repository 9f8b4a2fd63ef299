#include "field.h"

#include <mpi.h>

#include "common/payload.h"

namespace benchmarks {
namespace {

// The weight of the center is 1.
constexpr std::array<std::uint64_t, kDirectionCount> kWeights = {2, 4, 8, 16, 32, 64, 128, 256};

// The order of an odd number modulo 2^64 divides 2^64, so a negative exponent that has wrapped gives the inverse.
std::uint64_t compute_power(std::uint64_t base, std::uint64_t exponent) {
  std::uint64_t power = 1;
  for (; exponent != 0; exponent /= 2, base *= base) power *= exponent % 2 ? base : 1;
  return power;
}

}  // namespace

Field::Field(const Tile& tile, int level_count, int direction_count, std::uint64_t seed)
    : tile_(tile),
      level_count_(level_count),
      direction_count_(direction_count),
      seed_(seed),
      bases_{compute_hash(~seed, 0) | 1, compute_hash(~seed, 1) | 1} {
  for (int direction = 0; direction < direction_count; ++direction) {
    const auto [x, y] = kDirections[direction];
    growth_ += kWeights[direction] * compute_power(bases_[0], x) * compute_power(bases_[1], y);
  }
  cells_ = compute_solution();
  next_cells_.resize(cells_.size());
}

Region Field::get_boundary(int direction) const {
  Region region = get_interior();
  for (int axis = 0; axis < 2; ++axis) {
    if (kDirections[direction][axis] > 0) region.starts[axis] = tile_.extents[axis];
    if (kDirections[direction][axis] != 0) region.extents[axis] = 1;
  }
  return region;
}

Region Field::get_ghosts(int direction) const {
  Region region = get_boundary(direction);
  for (int axis = 0; axis < 2; ++axis) region.starts[axis] += kDirections[direction][axis];
  return region;
}

std::vector<std::uint64_t> Field::compute_solution() const {
  std::vector<std::uint64_t> solution;
  const std::uint64_t corner = compute_power(bases_[0], tile_.origin[0]) * compute_power(bases_[1], tile_.origin[1]) *
                               compute_power(growth_, step_count_);
  for (int level = 0; level < level_count_; ++level) {
    std::uint64_t row_start = corner * (compute_hash(seed_, level) | 1);
    for (int y = 0; y < tile_.extents[1] + 2; ++y, row_start *= bases_[1]) {
      std::uint64_t cell = row_start;
      for (int x = 0; x < tile_.extents[0] + 2; ++x, cell *= bases_[0]) solution.push_back(cell);
    }
  }
  return solution;
}

template <int kUsedDirectionCount>
void Field::apply_stencil() {
  const std::uint64_t* __restrict cells = cells_.data();
  std::uint64_t* __restrict next_cells = next_cells_.data();
  const int row_stride = get_index(0, 1, 0);
  visit_cells(get_interior(), [=](int index) {
    std::uint64_t sum = cells[index];
    for (int direction = 0; direction < kUsedDirectionCount; ++direction) {
      sum += kWeights[direction] * cells[index + kDirections[direction][0] + kDirections[direction][1] * row_stride];
    }
    next_cells[index] = sum;
  });
}

void Field::advance_step() {
  direction_count_ == kSideCount ? apply_stencil<kSideCount>() : apply_stencil<kDirectionCount>();
  for (int direction = 0; direction < direction_count_; ++direction) {
    if (tile_.neighbors[direction] != MPI_PROC_NULL) continue;
    visit_cells(get_ghosts(direction), [&](int index) { next_cells_[index] = growth_ * cells_[index]; });
  }
  cells_.swap(next_cells_);
  ++step_count_;
}

std::uint64_t Field::compute_sum() const {
  std::uint64_t sum = 0;
  visit_cells(get_interior(), [&](int index) { sum += cells_[index]; });
  return sum;
}

std::int64_t Field::count_mismatches() const {
  const std::vector<std::uint64_t> solution = compute_solution();
  std::int64_t mismatch_count = 0;
  visit_cells(get_interior(), [&](int index) { mismatch_count += cells_[index] != solution[index]; });
  return mismatch_count;
}

}  // namespace benchmarks
