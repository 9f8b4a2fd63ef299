#pragma once

#include <map>
#include <string>

#include "balance/balance_settings.h"
#include "base/error.h"
#include "base/parse_number.h"

namespace libra {

// Parses MODE[:MILLISECONDS], the value of --balance-cores.
inline BalanceSettings parse_balance_settings(const std::string& text) {
  constexpr int kMinIntervalMs = 2;
  constexpr int kMaxIntervalMs = 1000;
  const std::map<std::string, BalanceMode> modes{{"auto", BalanceMode::kAuto},
                                                 {"off", BalanceMode::kOff},
                                                 {"rotate", BalanceMode::kRotate},
                                                 {"pull", BalanceMode::kPull},
                                                 {"both", BalanceMode::kBoth}};
  const std::size_t separator = text.find(':');
  const auto mode = modes.find(text.substr(0, separator));
  if (mode == modes.end())
    throw_error(ErrorClass::kArgument, "--balance-cores={} is not auto, off, rotate, pull or both", text);
  BalanceSettings settings{mode->second};
  if (separator != std::string::npos) settings.interval_ms = parse_number<int>(text.substr(separator + 1)).value_or(0);
  if (settings.interval_ms < kMinIntervalMs || settings.interval_ms > kMaxIntervalMs) {
    throw_error(ErrorClass::kArgument, "--balance-cores={} has no interval from {} to {} ms", text, kMinIntervalMs,
                kMaxIntervalMs);
  }
  return settings;
}

}  // namespace libra
