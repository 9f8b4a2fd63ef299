#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace libra {

// A grid of ranks in row-major order. It may have no dimensions, and then has one rank.
class CartesianGrid {
 public:
  struct Dimension {
    int size = 1;
    bool is_periodic = false;
  };

  // Throws unless every size is positive and the grid has at most `max_size` ranks.
  CartesianGrid(std::vector<Dimension> dimensions, int max_size);

  int get_size() const { return size_; }
  int get_dimension_count() const { return static_cast<int>(dimensions_.size()); }
  const Dimension& get_dimension(int axis) const { return dimensions_[axis]; }
  // The difference between the ranks of neighbours along `axis`.
  int get_stride(int axis) const { return strides_[axis]; }

  int get_coordinate(int rank, int axis) const { return rank / strides_[axis] % dimensions_[axis].size; }
  // Wraps periodic coordinates, and throws if another one is outside the grid.
  int get_rank(std::span<const int> coordinates) const;
  // Returns kProcNull beyond a nonperiodic boundary.
  int shift_rank(int rank, int axis, std::int64_t displacement) const;

 private:
  std::vector<Dimension> dimensions_;
  std::vector<int> strides_;
  int size_ = 1;
};

}  // namespace libra
