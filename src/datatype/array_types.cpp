#include "datatype/array_types.h"

#include <algorithm>
#include <vector>

#include "datatype/checked_size.h"
#include "datatype/type_map_builder.h"

namespace libra {
namespace {

// The indices below `size` that lie in blocks of `block_length` at start, start + period, and so on.
struct IndexSelection {
  std::int64_t size;
  std::int64_t start;
  std::int64_t block_length;
  std::int64_t period;
};

Ref<Datatype> create_dimension_type(const IndexSelection& selection, const Datatype& element) {
  const std::int64_t element_extent = element.get_extent();
  // This product bounds the other ones.
  const std::int64_t extent = multiply_sizes(selection.size, element_extent);
  const std::int64_t start = std::min(selection.start, selection.size);
  const std::int64_t period = std::min(selection.period, selection.size);
  const std::int64_t period_count = (selection.size - start) / period;
  const std::int64_t last_start = start + period_count * period;
  // The last period is incomplete. Its block continues the loop if it is whole.
  const std::int64_t last_length = std::min(selection.block_length, selection.size - last_start);
  const bool is_last_whole = last_length == selection.block_length && last_length > 0;
  TypeMapBuilder builder;
  const std::array loops = {Loop{std::min(selection.block_length, period), element_extent},
                            Loop{period_count + (is_last_whole ? 1 : 0), period * element_extent}};
  builder.append_loops(element, loops, start * element_extent);
  if (!is_last_whole) builder.append(element, last_length, last_start * element_extent);
  builder.set_bounds(0, extent);
  return builder.create_type();
}

void check_array_shape(std::size_t dimension_count, ArrayOrder order) {
  if (dimension_count == 0) throw_error(ErrorClass::kDimensions, "ndims = 0 is not positive");
  if (order != ArrayOrder::kC && order != ArrayOrder::kFortran) {
    throw_error(ErrorClass::kArgument, "order = {} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN",
                static_cast<int>(order));
  }
}

void check_positive(const char* array_name, std::size_t index, std::int64_t value) {
  if (value <= 0) throw_error(ErrorClass::kArgument, "{}[{}] = {} is not positive", array_name, index, value);
}

void check_up_to(const char* array_name, std::size_t index, std::int64_t value, std::int64_t maximum) {
  if (value >= 0 && value <= maximum) return;
  throw_error(ErrorClass::kArgument, "{}[{}] = {} is outside the range 0 to {}", array_name, index, value, maximum);
}

std::int64_t get_block_length(const DistributedDimension& dimension, std::size_t index) {
  if (dimension.distribution == Distribution::kNone) return dimension.global_size;
  if (dimension.distribution != Distribution::kBlock && dimension.distribution != Distribution::kCyclic) {
    throw_error(ErrorClass::kArgument, "array_of_distribs[{}] = {} is not an MPI_DISTRIBUTE constant", index,
                static_cast<int>(dimension.distribution));
  }
  const bool is_cyclic = dimension.distribution == Distribution::kCyclic;
  const std::int64_t min_length = is_cyclic ? 1 : (dimension.global_size - 1) / dimension.process_count + 1;
  if (dimension.argument == kDefaultDistributionArgument) return min_length;
  if (dimension.argument >= min_length) return dimension.argument;
  throw_error(ErrorClass::kArgument, "array_of_dargs[{}] = {} is below {}", index, dimension.argument, min_length);
}

void check_process_grid(int rank_count, int rank, std::span<const DistributedDimension> dimensions) {
  if (rank_count <= 0) throw_error(ErrorClass::kArgument, "size = {} is not positive", rank_count);
  if (rank < 0 || rank >= rank_count) {
    throw_error(ErrorClass::kRank, "rank = {} is outside the range 0 to {}", rank, rank_count - 1);
  }
  std::int64_t product = 1;
  for (std::size_t index = 0; index < dimensions.size(); ++index) {
    check_positive("array_of_gsizes", index, dimensions[index].global_size);
    check_positive("array_of_psizes", index, dimensions[index].process_count);
    product = multiply_sizes(product, dimensions[index].process_count);
  }
  if (product != rank_count) {
    throw_error(ErrorClass::kArgument, "size = {} differs from the product {} of array_of_psizes", rank_count, product);
  }
}

}  // namespace

Ref<Datatype> create_subarray_type(std::span<const SubarrayDimension> dimensions, ArrayOrder order,
                                   const Datatype& type) {
  check_array_shape(dimensions.size(), order);
  std::vector<Loop> loops(dimensions.size());
  std::int64_t extent = type.get_extent();
  std::int64_t displacement = 0;
  for (std::size_t level = 0; level < dimensions.size(); ++level) {
    const std::size_t index = order == ArrayOrder::kC ? dimensions.size() - 1 - level : level;
    const auto [size, subsize, start] = dimensions[index];
    check_positive("array_of_sizes", index, size);
    check_up_to("array_of_subsizes", index, subsize, size);
    check_up_to("array_of_starts", index, start, size - subsize);
    loops[level] = {subsize, extent};
    displacement = add_sizes(displacement, multiply_sizes(start, extent));
    extent = multiply_sizes(size, extent);
  }
  TypeMapBuilder builder;
  builder.append_loops(type, loops, displacement);
  builder.set_bounds(0, extent);
  return builder.create_type();
}

Ref<Datatype> create_darray_type(int rank_count, int rank, std::span<const DistributedDimension> dimensions,
                                 ArrayOrder order, const Datatype& type) {
  check_process_grid(rank_count, rank, dimensions);
  check_array_shape(dimensions.size(), order);
  std::vector<IndexSelection> selections;
  selections.reserve(dimensions.size());
  int rank_stride = rank_count;
  for (std::size_t index = 0; index < dimensions.size(); ++index) {
    const DistributedDimension& dimension = dimensions[index];
    rank_stride /= dimension.process_count;
    const int coordinate = rank / rank_stride % dimension.process_count;
    const std::int64_t block_length = get_block_length(dimension, index);
    const std::int64_t period = multiply_sizes(block_length, dimension.process_count);
    selections.push_back({dimension.global_size, coordinate * block_length, block_length, period});
  }
  if (order == ArrayOrder::kC) std::reverse(selections.begin(), selections.end());
  Ref<Datatype> array;
  for (const IndexSelection& selection : selections) array = create_dimension_type(selection, array ? *array : type);
  return array;
}

}  // namespace libra
