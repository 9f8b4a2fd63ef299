#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

namespace benchmarks {

// The same clock in every process of a host, whichever MPI library is loaded.
inline double get_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Sorts `samples`, which must not be empty; `fraction` is below 1.
inline double compute_quantile(std::vector<double>& samples, double fraction) {
  std::ranges::sort(samples);
  return samples[static_cast<std::size_t>(fraction * samples.size())];
}

inline double get_unix_time_s() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace benchmarks
