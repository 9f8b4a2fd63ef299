#pragma once

#include <cstring>

#include "datatype/block_copy.h"
#include "window/command.h"

namespace libra::window {

// The sizes that are constants take no call.
[[gnu::always_inline]] inline bool are_equal(const std::byte* left, const std::byte* right, std::int64_t size) {
  return (size == 8   ? std::memcmp(left, right, 8)
          : size == 4 ? std::memcmp(left, right, 4)
                      : std::memcmp(left, right, size)) == 0;
}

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
    if (kind == CommandKind::kCompareAndSwap && !are_equal(memory, input + size, size)) return;
    copy_block<Direction::kUnpack>(memory, const_cast<std::byte*>(input), size);
  }
};

}  // namespace libra::window
