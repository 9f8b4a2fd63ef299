#pragma once

#include <cstdint>

#include "base/codec.h"

namespace libra {

// The modes other than kAuto do not measure their gain, so they cost time where cores are even. They are for
// comparisons; journal/core-balance.md has those so far.
enum class BalanceMode : std::uint8_t { kAuto, kOff, kRotate, kPull, kBoth };

// The value of --balance-cores.
struct BalanceSettings {
  BalanceMode mode = BalanceMode::kAuto;
  int interval_ms = 20;

  LIBRA_FIELDS(mode, interval_ms)
};

}  // namespace libra
