#pragma once

#include <cstdint>
#include <span>

#include "datatype/datatype.h"

// Datatypes for a part of a multidimensional array. Their bounds are those of the whole array. The enumerators have
// the values of the MPI standard ABI, and the constructors reject any other.
namespace libra {

enum class ArrayOrder : int { kC = 12, kFortran = 15 };
enum class Distribution : int { kNone = 16, kBlock = 17, kCyclic = 18 };
inline constexpr int kDefaultDistributionArgument = 19;

struct SubarrayDimension {
  std::int64_t size;
  std::int64_t subsize;
  std::int64_t start;
};

struct DistributedDimension {
  std::int64_t global_size;
  Distribution distribution;
  int argument;  // The block length, or kDefaultDistributionArgument.
  int process_count;
};

Ref<Datatype> create_subarray_type(std::span<const SubarrayDimension> dimensions, ArrayOrder order,
                                   const Datatype& type);

// The part of a distributed array that belongs to `rank` in a row-major grid of `rank_count` processes.
Ref<Datatype> create_darray_type(int rank_count, int rank, std::span<const DistributedDimension> dimensions,
                                 ArrayOrder order, const Datatype& type);

}  // namespace libra
