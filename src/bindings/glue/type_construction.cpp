#include "bindings/glue/type_construction.h"

#include <mpi.h>

#include "datatype/array_types.h"
#include "datatype/basic_type.h"
#include "datatype/checked_size.h"

namespace libra::bindings {
namespace {

static_assert(static_cast<int>(Combiner::kNamed) == MPI_COMBINER_NAMED &&
              static_cast<int>(Combiner::kValueIndex) == MPI_COMBINER_VALUE_INDEX);
static_assert(static_cast<int>(ArrayOrder::kC) == MPI_ORDER_C &&
              static_cast<int>(Distribution::kNone) == MPI_DISTRIBUTE_NONE &&
              kDefaultDistributionArgument == MPI_DISTRIBUTE_DFLT_DARG && kUnspecified == MPI_UNDEFINED);

// Takes a constructor's arguments in the order of its parameters.
class ContentsRecorder {
 public:
  ContentsRecorder(Combiner combiner, bool is_large) : contents_{combiner}, is_large_(is_large) {}

  ContentsRecorder& add_integers(std::span<const int> values) { return append(contents_.integers, values); }
  ContentsRecorder& add_counts(CountSpan values) {
    return is_large_ ? append(contents_.large_counts, values) : append(contents_.integers, values);
  }
  ContentsRecorder& add_addresses(CountSpan values) {
    return append(is_large_ ? contents_.large_counts : contents_.addresses, values);
  }
  ContentsRecorder& add_integer(std::int64_t value) { return append(contents_.integers, CountSpan(&value, 1)); }
  ContentsRecorder& add_count(std::int64_t value) { return add_counts({&value, 1}); }
  ContentsRecorder& add_address(std::int64_t value) { return add_addresses({&value, 1}); }

  TypeRef attach(const Ref<Datatype>& result, std::span<const TypeRef> types) {
    append(contents_.types, types);
    result->set_contents(std::move(contents_));
    return result;
  }
  TypeRef attach(const Ref<Datatype>& result, const Datatype& type) {
    return attach(result, std::array{TypeRef(&type)});
  }

 private:
  // One allocation holds the arguments of a constructor of up to three dimensions.
  static constexpr std::size_t kMinimumByteCount = 64;

  template <typename Element, typename Values>
  ContentsRecorder& append(std::vector<Element>& list, Values values) {
    list.reserve(kMinimumByteCount / sizeof(Element));
    list.insert(list.end(), values.begin(), values.end());
    return *this;
  }

  TypeContents contents_;
  bool is_large_;
};

std::vector<std::int64_t> convert_to_bytes(CountSpan displacements, const Datatype& type) {
  std::vector<std::int64_t> offsets(displacements.begin(), displacements.end());
  for (const std::int64_t extent = type.get_extent(); std::int64_t & offset : offsets)
    offset = multiply_sizes(offset, extent);
  return offsets;
}

}  // namespace

TypeRef define_contiguous(std::int64_t count, const Datatype& type, bool is_large) {
  return ContentsRecorder(Combiner::kContiguous, is_large)
      .add_count(count)
      .attach(create_contiguous_type(count, type), type);
}

TypeRef define_vector(std::int64_t count, std::int64_t block_length, std::int64_t stride, const Datatype& type,
                      bool is_large) {
  return ContentsRecorder(Combiner::kVector, is_large)
      .add_counts(std::array{count, block_length, stride})
      .attach(create_vector_type(count, block_length, multiply_sizes(stride, type.get_extent()), type), type);
}

TypeRef define_hvector(std::int64_t count, std::int64_t block_length, std::int64_t stride_bytes, const Datatype& type,
                       bool is_large) {
  return ContentsRecorder(Combiner::kHvector, is_large)
      .add_counts(std::array{count, block_length})
      .add_address(stride_bytes)
      .attach(create_vector_type(count, block_length, stride_bytes, type), type);
}

TypeRef define_indexed(CountSpan block_lengths, CountSpan displacements, const Datatype& type, bool is_large) {
  return ContentsRecorder(Combiner::kIndexed, is_large)
      .add_count(std::ssize(block_lengths))
      .add_counts(block_lengths)
      .add_counts(displacements)
      .attach(create_indexed_type(block_lengths, convert_to_bytes(displacements, type), type), type);
}

TypeRef define_hindexed(CountSpan block_lengths, CountSpan offsets, const Datatype& type, bool is_large) {
  return ContentsRecorder(Combiner::kHindexed, is_large)
      .add_count(std::ssize(block_lengths))
      .add_counts(block_lengths)
      .add_addresses(offsets)
      .attach(create_indexed_type(block_lengths, offsets, type), type);
}

TypeRef define_indexed_block(std::int64_t block_length, CountSpan displacements, const Datatype& type, bool is_large) {
  return ContentsRecorder(Combiner::kIndexedBlock, is_large)
      .add_count(std::ssize(displacements))
      .add_count(block_length)
      .add_counts(displacements)
      .attach(create_indexed_block_type(block_length, convert_to_bytes(displacements, type), type), type);
}

TypeRef define_hindexed_block(std::int64_t block_length, CountSpan offsets, const Datatype& type, bool is_large) {
  return ContentsRecorder(Combiner::kHindexedBlock, is_large)
      .add_count(std::ssize(offsets))
      .add_count(block_length)
      .add_addresses(offsets)
      .attach(create_indexed_block_type(block_length, offsets, type), type);
}

TypeRef define_struct(CountSpan block_lengths, CountSpan offsets, std::span<const TypeRef> types, bool is_large) {
  return ContentsRecorder(Combiner::kStruct, is_large)
      .add_count(std::ssize(types))
      .add_counts(block_lengths)
      .add_addresses(offsets)
      .attach(create_struct_type(block_lengths, offsets, types), types);
}

TypeRef define_subarray(CountSpan sizes, CountSpan subsizes, CountSpan starts, int order, const Datatype& type,
                        bool is_large) {
  std::vector<SubarrayDimension> dimensions(sizes.size());
  for (std::size_t index = 0; index < sizes.size(); ++index)
    dimensions[index] = {sizes[index], subsizes[index], starts[index]};
  return ContentsRecorder(Combiner::kSubarray, is_large)
      .add_integer(std::ssize(sizes))
      .add_counts(sizes)
      .add_counts(subsizes)
      .add_counts(starts)
      .add_integer(order)
      .attach(create_subarray_type(dimensions, static_cast<ArrayOrder>(order), type), type);
}

TypeRef define_darray(int rank_count, int rank, CountSpan global_sizes, std::span<const int> distributions,
                      std::span<const int> arguments, std::span<const int> process_counts, int order,
                      const Datatype& type, bool is_large) {
  std::vector<DistributedDimension> dimensions;
  dimensions.reserve(global_sizes.size());
  for (std::size_t index = 0; index < global_sizes.size(); ++index) {
    dimensions.push_back({global_sizes[index], static_cast<Distribution>(distributions[index]), arguments[index],
                          process_counts[index]});
  }
  return ContentsRecorder(Combiner::kDarray, is_large)
      .add_integers(std::array{rank_count, rank})
      .add_integer(std::ssize(global_sizes))
      .add_counts(global_sizes)
      .add_integers(distributions)
      .add_integers(arguments)
      .add_integers(process_counts)
      .add_integer(order)
      .attach(create_darray_type(rank_count, rank, dimensions, static_cast<ArrayOrder>(order), type), type);
}

TypeRef define_resized(const Datatype& type, std::int64_t lower_bound, std::int64_t extent, bool is_large) {
  return ContentsRecorder(Combiner::kResized, is_large)
      .add_addresses(std::array{lower_bound, extent})
      .attach(create_resized_type(type, lower_bound, extent), type);
}

TypeRef define_duplicate(const Datatype& type) {
  return ContentsRecorder(Combiner::kDup, false).attach(duplicate_type(type), type);
}

TypeRef select_pair_type(const Datatype& value_type, const Datatype& index_type) {
  const PairType* pair = find_pair_type(value_type.get_id(), index_type.get_id());
  return pair != nullptr ? &get_predefined_type(pair->id) : nullptr;
}

}  // namespace libra::bindings
