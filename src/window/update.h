#pragma once

#include <cstring>

#include "datatype/block_copy.h"
#include "window/command.h"

namespace libra::window {

// What an access does to packed elements.
struct Update {
  CommandKind kind;
  OperationId operation;
  ReductionKernel kernel;  // null for kReplace and kNoOperation

  bool is_read_only() const { return operation == OperationId::kNoOperation; }

  // `output` gets the previous values if the kind has an output. The three ranges do not overlap.
  [[gnu::always_inline]] void apply(const std::byte* input, std::byte* memory, std::byte* output,
                                    std::int64_t size) const {
    if (has_output(kind)) copy_block<Direction::kPack>(memory, output, size);
    if (is_read_only()) return;
    if (kernel != nullptr) return kernel(input, memory, size);
    if (kind == CommandKind::kCompareAndSwap && std::memcmp(memory, input + size, size) != 0) return;
    copy_block<Direction::kUnpack>(memory, const_cast<std::byte*>(input), size);
  }
};

}  // namespace libra::window
