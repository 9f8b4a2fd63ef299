// Fortran has no address constants. MPI_IN_PLACE and its relatives are variables of a common block, which an entry
// point recognizes by their addresses. A shared library of the program may have its own copy of that block.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>

#include "datatype/type_id.h"

// The layout of the common block mpi_special_arguments_, which mpi.h declares.
struct MPI_ABI_Special_arguments {
  int bottom;
  int in_place;
  int buffer_automatic;
  int unweighted;
  int weights_empty;
  int errcodes_ignore;
  MPI_Status status_ignore;
  MPI_Status statuses_ignore;
};

namespace libra::bindings::fortran {

// The value of a variable of the block is its offset.
enum class SpecialArgument : std::uintptr_t {
  kBottom = offsetof(MPI_ABI_Special_arguments, bottom),
  kInPlace = offsetof(MPI_ABI_Special_arguments, in_place),
  kBufferAutomatic = offsetof(MPI_ABI_Special_arguments, buffer_automatic),
  kUnweighted = offsetof(MPI_ABI_Special_arguments, unweighted),
  kWeightsEmpty = offsetof(MPI_ABI_Special_arguments, weights_empty),
  kStatusIgnore = offsetof(MPI_ABI_Special_arguments, status_ignore),
  kStatusesIgnore = offsetof(MPI_ABI_Special_arguments, statuses_ignore),
  kNone = sizeof(MPI_ABI_Special_arguments),
};

using SpecialArguments = std::initializer_list<SpecialArgument>;

inline SpecialArgument identify_in_block(const void* address, std::uintptr_t block_address) {
  const auto argument = static_cast<SpecialArgument>(reinterpret_cast<std::uintptr_t>(address) - block_address);
  return argument < SpecialArgument::kNone ? argument : SpecialArgument::kNone;
}

// Searches the copy of the block in the object that contains `address`. If that copy cannot be located, it throws for
// an address that may be one of `valid_arguments`.
SpecialArgument identify_in_copies(const void* address, SpecialArguments valid_arguments);

// Whether `address` is aligned like `argument` in any copy of the block. Most addresses thus need no search.
inline bool has_alignment_of(SpecialArgument argument, const void* address) {
  constexpr std::uintptr_t kMinBlockAlignment = 16;
  return (reinterpret_cast<std::uintptr_t>(address) - static_cast<std::uintptr_t>(argument)) % kMinBlockAlignment == 0;
}

[[gnu::always_inline]] inline SpecialArgument identify_argument(const void* address, SpecialArguments valid_arguments,
                                                                bool searches_copies) {
  const SpecialArgument argument =
      identify_in_block(address, reinterpret_cast<std::uintptr_t>(&mpi_special_arguments_));
  return argument == SpecialArgument::kNone && searches_copies ? identify_in_copies(address, valid_arguments)
                                                               : argument;
}

// MPI_BOTTOM, which has the most common alignment, is of no use with a predefined `datatype`.
[[gnu::always_inline]] inline void* to_buffer(void* address, SpecialArguments valid_arguments = {}, int datatype = 0) {
  const bool is_predefined = static_cast<unsigned>(datatype) - kTypeHandleBase < kTypeIdCount;
  const bool searches_copies = !is_predefined || has_alignment_of(SpecialArgument::kInPlace, address);
  const SpecialArgument argument = identify_argument(address, valid_arguments, searches_copies);
  if (argument == SpecialArgument::kNone) [[likely]] {
    return address;
  }
  if (argument == SpecialArgument::kInPlace) return MPI_IN_PLACE;
  return argument == SpecialArgument::kBufferAutomatic ? MPI_BUFFER_AUTOMATIC : MPI_BOTTOM;
}

inline bool is_in_place_argument(const void* address) {
  using enum SpecialArgument;
  return identify_argument(address, {kInPlace}, has_alignment_of(kInPlace, address)) == kInPlace;
}

// A status has the same layout in C, in an integer array and in TYPE(MPI_Status). Programs mix up the two constants.
inline MPI_Status* to_status(MPI_Status* status) {
  using enum SpecialArgument;
  const bool searches_copies = has_alignment_of(kStatusIgnore, status) || has_alignment_of(kStatusesIgnore, status);
  const SpecialArgument argument = identify_argument(status, {kStatusIgnore, kStatusesIgnore}, searches_copies);
  return argument == kStatusIgnore || argument == kStatusesIgnore ? MPI_STATUS_IGNORE : status;
}

inline int* to_weight(int* weights) {
  using enum SpecialArgument;
  const SpecialArgument argument = identify_argument(weights, {kUnweighted, kWeightsEmpty}, true);
  if (argument == kUnweighted) return MPI_UNWEIGHTED;
  return argument == kWeightsEmpty ? MPI_WEIGHTS_EMPTY : weights;
}

}  // namespace libra::bindings::fortran
