// Runs a scenario for a range of seeds. LIBRA_SIMULATION_SEED_COUNT sets their number and LIBRA_SIMULATION_FIRST_SEED
// the first one, so that a reported seed can be replayed. LIBRA_SIMULATION_MAX_VIOLATIONS continues after a violation.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <string>

namespace libra::simulation {

// Sanitizers make a simulation about ten times slower.
#ifdef __SANITIZE_ADDRESS__
inline constexpr bool kIsSanitized = true;
#else
inline constexpr bool kIsSanitized = false;
#endif

inline std::uint64_t read_setting(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

// `run_scenario` throws for a violation. The test fails with "seed N: VIOLATION".
inline void run_seeds(std::uint64_t default_seed_count, const std::function<void(std::uint64_t)>& run_scenario) {
  const std::uint64_t first_seed = read_setting("LIBRA_SIMULATION_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("LIBRA_SIMULATION_SEED_COUNT", default_seed_count);
  std::uint64_t remaining_count = read_setting("LIBRA_SIMULATION_MAX_VIOLATIONS", 1);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && remaining_count > 0; ++seed) {
    try {
      run_scenario(seed);
    } catch (const std::exception& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
      --remaining_count;
    }
  }
}

}  // namespace libra::simulation
