// A checkpoint's boundary divides the job's changes to files into those that it includes and those that it does not.
// An interval is the time from one boundary to the next.
#pragma once

#include <compare>
#include <cstdint>

namespace libra::file_journal {

struct Interval {
  std::uint32_t generation = 0;  // of the attempt, as in storage/layout.h
  // The number of the save that precedes the interval, whether or not it was confirmed; 0 for the attempt's start.
  std::uint32_t boundary = 0;

  auto operator<=>(const Interval& other) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace libra::file_journal
