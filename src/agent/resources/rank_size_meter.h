// The peak resident size of the largest process that has run as a rank of this agent or is reported by another, in any
// attempt.
#pragma once

#include <algorithm>
#include <cstdint>

namespace libra {

class RankSizeMeter {
 public:
  // Costs a few file reads per descendant of this process.
  void measure_running_processes();
  void record_size(std::uint64_t byte_count) { peak_size_ = std::max(peak_size_, byte_count); }
  // Returns 0 if no process has been measured.
  std::uint64_t get_peak_size() const;

 private:
  std::uint64_t peak_size_ = 0;
};

}  // namespace libra
