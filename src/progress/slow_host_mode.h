#pragma once

#include <cstdint>

namespace libra {

// The value of --slow-hosts.
enum class SlowHostMode : std::uint8_t { kMove, kWarn, kIgnore };

}  // namespace libra
