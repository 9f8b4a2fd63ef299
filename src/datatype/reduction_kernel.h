#pragma once

#include <cstddef>
#include <cstdint>

#include "datatype/type_id.h"

namespace libra {

// Identifies a predefined operation, with the same value in every process: its handle in the MPI standard ABI.
enum class OperationId : std::uint8_t {
  kUser = 0,
  kSum = 0x21,
  kMin = 0x22,
  kMax = 0x23,
  kProduct = 0x24,
  kBitwiseAnd = 0x28,
  kBitwiseOr = 0x29,
  kBitwiseXor = 0x2a,
  kLogicalAnd = 0x30,
  kLogicalOr = 0x31,
  kLogicalXor = 0x32,
  kMinLocation = 0x38,
  kMaxLocation = 0x39,
  kReplace = 0x3c,
  kNoOperation = 0x3d,
};

// Reduces `byte_count` bytes of packed elements into `inout`. The buffers do not overlap and need no alignment.
// A kernel neither depends on the caller's floating-point environment nor changes it.
using ReductionKernel = void (*)(const std::byte* input, std::byte* inout, std::int64_t byte_count);

// Returns null if the operation is not defined for the type.
ReductionKernel select_reduction_kernel(OperationId operation, TypeId type);

}  // namespace libra
