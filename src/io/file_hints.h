#pragma once

#include <cstdint>

#include "communicator/hints.h"

namespace libra::io {

enum class HintSwitch { kAutomatic, kEnable, kDisable };

// The info keys of a file. Zero leaves a number to the library.
struct FileHints {
  // Ignores unknown keys and invalid values, as the standard permits.
  void merge(const Hints& hints);
  // Lists the switches, and the numbers that are not zero.
  Hints list_entries() const;

  std::int64_t window_size = 0;
  std::int64_t aggregator_count = 0;
  std::int64_t stripe_size = 0;
  std::int64_t permissions = 0;
  HintSwitch collective_reads = HintSwitch::kAutomatic;
  HintSwitch collective_writes = HintSwitch::kAutomatic;
  HintSwitch read_sieving = HintSwitch::kAutomatic;
};

}  // namespace libra::io
