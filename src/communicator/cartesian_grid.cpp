#include "communicator/cartesian_grid.h"

#include <string>

#include "base/error.h"
#include "communicator/group.h"

namespace libra {
namespace {

std::int64_t wrap_coordinate(const CartesianGrid::Dimension& dimension, std::int64_t coordinate) {
  return dimension.is_periodic ? (coordinate % dimension.size + dimension.size) % dimension.size : coordinate;
}

std::string format_sizes(const std::vector<CartesianGrid::Dimension>& dimensions) {
  std::string text;
  for (const auto& dimension : dimensions) text += (text.empty() ? "" : "x") + std::to_string(dimension.size);
  return text;
}

}  // namespace

CartesianGrid::CartesianGrid(std::vector<Dimension> dimensions, int max_size)
    : dimensions_(std::move(dimensions)), strides_(dimensions_.size()) {
  for (int axis = get_dimension_count() - 1; axis >= 0; --axis) {
    const int size = dimensions_[axis].size;
    if (size <= 0) throw_error(ErrorClass::kDimensions, "dims[{}]={} is not positive", axis, size);
    if (size > max_size / size_) {
      throw_error(ErrorClass::kArgument, "dims={} needs more ranks than the communicator's {}",
                  format_sizes(dimensions_), max_size);
    }
    strides_[axis] = size_;
    size_ *= size;
  }
}

int CartesianGrid::get_rank(std::span<const int> coordinates) const {
  int rank = 0;
  for (int axis = 0; axis < get_dimension_count(); ++axis) {
    const int coordinate = static_cast<int>(wrap_coordinate(dimensions_[axis], coordinates[axis]));
    if (coordinate < 0 || coordinate >= dimensions_[axis].size) {
      throw_error(ErrorClass::kArgument, "coords[{}]={} is outside a nonperiodic dimension of size {}", axis,
                  coordinate, dimensions_[axis].size);
    }
    rank += coordinate * strides_[axis];
  }
  return rank;
}

int CartesianGrid::shift_rank(int rank, int axis, std::int64_t displacement) const {
  const int coordinate = get_coordinate(rank, axis);
  const std::int64_t shifted_coordinate = wrap_coordinate(dimensions_[axis], coordinate + displacement);
  if (shifted_coordinate < 0 || shifted_coordinate >= dimensions_[axis].size) return kProcNull;
  return rank + static_cast<int>(shifted_coordinate - coordinate) * strides_[axis];
}

}  // namespace libra
