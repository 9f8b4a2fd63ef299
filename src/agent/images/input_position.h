#pragma once

#include <cstdint>

#include "base/codec.h"

namespace libra {

// How much of the job's stdin rank 0 has read.
struct InputPosition {
  std::uint64_t byte_count = 0;
  bool is_at_end = false;
  bool has_bytes = false;  // the input is known not to be empty

  LIBRA_FIELDS(byte_count, is_at_end, has_bytes)
};

}  // namespace libra
