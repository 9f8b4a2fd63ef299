#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/codec.h"

namespace libra {

inline constexpr Duration kSpeedMeasurementDuration = std::chrono::seconds(3);

struct HostSpeed {
  // Runs of a fixed kernel per second that one rank would complete there. It does not depend on the program's work.
  double speed = 0;
  // Equal for agents that run on the same processors under the same limits, whose speeds differ only by chance.
  std::uint64_t hardware_id = 0;

  LIBRA_FIELDS(speed, hardware_id)
};

}  // namespace libra
