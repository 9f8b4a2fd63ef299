#pragma once

#include <compare>
#include <cstdint>

#include "base/codec.h"

namespace libra {

// What every agent of a job in join mode knows about the part of stdin that rank 0 has been given. A summary of a
// longer part compares greater.
struct InputSummary {
  std::uint64_t byte_count = 0;
  bool has_ended = false;
  std::uint64_t source_incarnation = 0;  // of an agent whose launcher has this input
  std::uint64_t checksum = 0;

  auto operator<=>(const InputSummary& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(byte_count, has_ended, source_incarnation, checksum)
};

}  // namespace libra
